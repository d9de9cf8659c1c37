# A silent gateway held tiles for 3 s

**Found by** developers (models): after the loss of a region in `load`, and in a review of the tests.

**How it showed.** A weak receiver kept its dead gateway for 3 s after a takeover, so a paused tile returned up to 1.1 s late. A tile that changed its slot during a gateway's hang froze for as long.
An unmute on a link that takes 600 ms to connect lost 1.25 s of speech.

**Cause.** The client doubted its gateway only during a rejoin or an unmute. With media flowing, only the general timeout of 3 s applied.

**Fix.** One rule in both SDKs: when a tile depends on the gateway's next message, the client pings after 300 ms without any, and dials one other gateway 700 ms later.
Three events start that wait: a subscription, a new owner's first beacon, and a keyframe that the latest `slots` does not list as playing. The last covers the slots that the node changes by itself.

An unmute keeps its shorter wait. That was as long as a whole connection takes, although a ping needs only one of its three round trips. It is now half, and at least 300 ms.

**A slow gateway** must not [get more resumes](gateway-collapses-under-resumes.md). Any message ends the wait, even one that shows no live owner. The wait is at least as long as the last connection took, and no client starts it within 30 s of a redial.
Without that cooldown, the subscription that follows each `joined` would start the next dial.

| Option | Verdict |
|---|---|
| Leave a gateway at once after a takeover | Not built. Every client of a failed node would dial, although most gateways are healthy. |
| Forward a microphone that the roster lists as muted, until its update arrives | Not built. Members would hear someone who is shown as muted. |
| Put the tiles' states into the beacon | Not built. It repairs only one direction, and adds bytes to ten packets a second. |

**Cost.** In 44 s of `peak.yaml --scale 0.25` without faults, 187 members sent 53 more pings and dialled no gateway. A second failure within 30 s of a redial still takes the 3 s.
An unmute still loses over 1 s if a connection takes over 650 ms.

**Tests.** `internal/sdk/expected_message_test.go`, `TestUnmuteOnASlowLinkBypassesAHungGatewayWithinOneSecond`, and the last cases of `gateway-probe.test.js`, `rejoin-deadline.test.js` and `slots.test.js`.
