# A sender had no echo at the end of a run

**Found by** an independent tester (a model), with seed 2701120731 of `search --requests --spread` and seed 2701111000 of `search --requests --regions --spread`.

**Cause of the first.** The guess was a lost message in the servers. The trace shows that nothing of that client reached its gateway after 22.96 s: its lossy uplink had lost one segment several times, and TCP had backed off for 10 s. Heartbeats still arrived, so the client kept the connection. The gateway would have closed it after 15 s.

**Fix.** A heartbeat says how long the gateway has heard nothing. Both SDKs dial a further connection if that shows a short message to be 2 s overdue. A timeout for the echo alone would also reconnect every sender that waits for the store.

**Test.** `TestClientDialsAgainOnlyIfItsMessageHasNotReachedTheGateway`, and its counterpart in `test/web/membership.test.js`.

**Cause of the second.** The message was committed, and its echo was over 5 s late. The member resumed every 1 to 4 s, and repeated its whole backlog of 3 KB messages after each `joined`, while replays filled its downlink. The seed passes since messages [wait for the budget](../echo-after-text.md), and the SDKs' [window](data-backlog-delays-an-unmute.md) now bounds those repeats.
