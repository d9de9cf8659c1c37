# Limits and replies differed from the documents

**Found by** independent testers (models), with no fault. In each case the code was changed, not the document.

| How it showed | Cause | Test |
|---|---|---|
| `slots` listed 64 of 100 tiles | The forwarder had a limit of its own | `TestSlotsListEveryTileOfTheLargestSubscription` |
| `GET members` of an absent room gave 200 | An absent roster read as an empty one | `TestServerAPIRefusesAsDocumented` |
| An unknown operation or method was refused in plain text | The router answered | The same |
| A header of 36,000 bytes was accepted | `net/http` allows 4 KiB beyond its setting | The same |
| A heartbeat took 1.95 s after a ping | Its age was tested on a fixed grid of 1 s | `TestHeartbeatFollowsASecondAfterTheReplyToAPing` |
| The flag value `0450` meant 296, and spaces stayed in a list | Flags bypassed the reader of the other sources | `TestFlagsReadLikeOtherSources` |
| A key in UTF-16 was used as raw bytes, so no application's token matched | Nothing checked the encoding. It is refused by its byte order mark. | `TestSecretInUTF16IsRefused` |

A room that has ended still answers `GET members` with its recent changes, because a webhook receiver reconciles by them.

**Cost.** A program that reads an absent room must accept the documented 404. On a reused connection, `net/http` can still pass up to 4 KiB that it had buffered.
