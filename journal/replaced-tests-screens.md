# Replaced tests: screens

| Test | Change | Why it is as strict |
|---|---|---|
| `TestTileOfIdleScreenWithoutAChainIsPausedForItsSender` | Its sender now drops chain requests. | The Go SDK would answer them, and the tile would have a picture. The assertions are unchanged. |

An independent tester (a model) confirmed that.

The todo test of `test/web/slots.test.js` on a share's only keyframe in another member's slot became three cases. Its mock element now reports the output of a frame, as Firefox does, and its tile is a screen. The limit of 1.2 s is the same. A further case asserts that the tile does not play without that report. No tester has checked this one yet.
