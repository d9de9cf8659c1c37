# Replaced tests: screens

| Test | Change | Why it is as strict |
|---|---|---|
| `TestTileOfIdleScreenWithoutAChainIsPausedForItsSender` | Its sender now drops chain requests. | The Go SDK would answer them, and the tile would have a picture. The assertions are unchanged. |

An independent tester (a model) confirmed that.
