# A takeover that worked ended in rejoins when nobody spoke

**Found by** independent testers (models), on clean links with both SDKs. The silent room showed when one of their checks was repeated.

The watchdogs took a lack of media for a failure wherever the evidence of silence was missing. The simulator hid that: somebody always speaks there, and every client gets transport feedback.

| Symptom | Cause | Fix |
|---|---|---|
| Muted listeners rejoined, up to three times, at a pause within 2 s of a move | The gateway withholds `ownerAlive` from a new owner, and the SDKs read that as "down" | The heartbeat has `ownerNew`. It counts for a client that receives that epoch's packets. |
| A mute just before a takeover left Chromium `reconnecting` for 5.5 s, and then rejoined it | The list without the speaker came before the client noticed the silence, and is sent only once | A complete list from the end of the last speech explains the silence |
| In a silent room, Chromium was told 100 ms after the takeover, and rejoined 1 s later (4 of 5 runs) | The failure was dated from the last RTP packet, so 700 ms had passed before the microphones' next comfort noise. After the notice, a report of a live owner counted only once RTP had arrived. | With no speaker and no playing tile, the last SRTCP packet dates the failure. SRTCP also proves the path. |
| A Go bot with an idle microphone made its room rejoin | It sent nothing, so the node took it for offline | After 420 ms without audio, the SDK sends an empty receiver report every 100 ms |
| A Go client rejoined for a camera that was off | A new owner reported its tile as playing for 1.5 s | The node pauses such a tile at once, and the SDK expects no picture where the roster agrees |

Two first attempts were wrong, and the fault search showed both:

- Inferring a new owner from a heartbeat with neither flag. A gateway that has just woken sends the same, and a notice came 51 ms late (`stalled-gateway-in-young-session.yaml`).
- Replacing the client's date by the `takeover`'s `failureAgeMs`. After an earlier fault the media had stopped before that, and two saved scenarios missed the deadline.

The changed timing also exposed an older hole: a sender who returned for 250 ms between two rejoins restarted the listener's wait (`sender-returns-between-rejoins.yaml`). A recent wait keeps its date.

Counting ICE responses as a microphone's input was rejected on paper, since a nominated sender may still deliver no media.

**Cost.** One more field in the heartbeat. Against a gateway without it, a pause just after a move can still cause a rejoin, and so it does for the earlier SDKs. An idle Go microphone sends ten packets a second.
After a hang in a silent room, a microphone's next packet can still come after the deadline. The client is then told, and keeps its session.

**Tests.** `internal/sdk/needless_rejoin_test.go`, `test/web/needless-rejoin.test.js`, `TestHeartbeatReportsAnOwnerAsNewBeforeAlive` and `TestNewOwnerPausesTileOfCameraThatIsOffAtOnce`.
