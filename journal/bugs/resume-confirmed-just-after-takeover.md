# A superseded owner confirmed resumes for 0.4 s

**Found by** an independent tester (a model). After the majority had taken a room and acknowledged a leave, the cut-off owner answered `joined` for that member: in 4 of 8 partitions that dropped packets, and 7 of 8 that reset connections.

**Cause.** The owner trusted a standby's reply for 350 ms, but a takeover can follow a reply by 200 ms, or at once after a reset. Once the standbys had failed, only a silent gateway raised doubt, and a reset one counts as exited.

**Fix.** A resume waits for a reply to a heartbeat from after its arrival, which the owner sends at once. It writes the header only if a standby is late. A gateway's recent exit raises the same doubt as its silence.

| Option | Result |
|---|---|
| Trust a reply for 150 ms | Closes the window of dropped packets, and 4 of 8 phases with resets |
| Require a later reply, and wait for the next regular heartbeat or a write | Correct, but resumes took over 1 s while the store was down |
| Send the heartbeat, and retry at its reply | Chosen |

**Cost.** A resume takes one more round trip between nodes.

**Test.** `TestSupersededOwnerConfirmsNoResumeJustAfterTheTakeover`, of which 12 of 16 cases failed before.

**Open.** A new owner whose replica lacks an acknowledged leave confirms that member's resume while the store is down. Neither SDK resumes after a leave.
Waiting for the store would stop every call that is taken over during a store outage. Holding each leave's acknowledgement for the standbys was not tried.
`TestNewOwnerWithoutStoreConfirmsNoResumeAfterUnreplicatedLeave` shows it.

A second tester (a model) saw the same answer with the store up, when the nodes lose 10 to 15% of their packets: 18 to 59 times in about 4,000 leaves, within 1.1 s of the acknowledgement. 7f5a4ee had 10.
Requiring a write while a standby has recently failed left 14, which is within the noise, so it was not kept. The cause was not traced; a new owner whose claim takes over 200 ms is the next suspect.
