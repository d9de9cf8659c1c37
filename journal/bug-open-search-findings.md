# Four findings of the search that stay open

**Found by** the search. `TestOpenFindingsKeepTheFailoverDeadline` and `TestOpenFindingsConverge` run the scenarios.

| Seed and scenario | Cause | Why it is open |
|---|---|---|
| 5001608, `store-waits-after-power-loss.yaml` | Every process crashes, and one store member stays down for 5.4 s. No node has a copy, so a claim needs the store, which waits for every member. | The absent disk may hold the only copy of an acknowledged write. |
| Extended 3258, `media-fault-without-test-clients.yaml` | Rebalancing replaces a first standby that has a media fault. With five nodes it gets no other standby duty, so it has no client to test, and its fault ends only by expiry. | Keeping it as a standby would leave a room with one working standby. `media-fault-expires-without-test-clients.yaml` shows its return after 60 s. |
| Extended 2768, `end-of-pause-lost-between-takeovers.yaml` | A screen plays while a gateway loses the message that ends its pause. The client limits that tile's picture time only while the beacon lists it. A second fault makes the screen seem idle, the beacon omits it, and the video watermark passes the first fault. | Both SDKs would have to hold the watermark until a `slots` message ends the pause. That can cause needless rejoins, and was not tried. |
| Extended 6000230, `slow-downlink-after-long-isolation.yaml` | After an owner's isolation of about 5 s, the estimate of a varying downlink stays at about 300 kbps for 4.5 s, and its tiles stay paused. | It has [since been fixed](bug-screen-keeps-tiles-paused.md). |

Seeds 2768 and 6000230 themselves pass, because unrelated commits have changed their timing. Their scenarios have shifted fault times.
