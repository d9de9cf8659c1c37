# Smaller margins do not end the needless ICE restarts

Three cases restart ICE although no promise is at risk: a downlink that collapses, a takeover with a slow camera, and an outage that begins just before a takeover.
A developer (a model) tried whether the watchdog's margins cause them.

| Change | `TestCollapseOfADownlinkCausesNoRejoin` | `TestTakeoverWithSlowCameraCausesNoRejoin` | `TestOutageThatBeginsJustBeforeATakeoverCausesNoRejoinOfTheOthers` |
|---|---|---|---|
| Timeouts of 950 and 2,900 ms instead of 900 and 2,800 | Fails | Fails | Fails |
| The whole promised 1 s and 3 s | Fails | Fails | Fails |
| A margin for capture times of 200 or 100 ms instead of 300 | | Fails | |
| No such margin | | Passes | |

In the first and the third case the client has no proof by the promised deadline itself, so it could be silent only by guessing that no node has failed.
The second passes only without a margin that [an earlier miss](watermarks.md) of promise 3 needed, with capture times 240 ms late. No change was kept.
