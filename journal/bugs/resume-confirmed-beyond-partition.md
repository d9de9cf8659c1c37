# A resume was confirmed beyond a partition, after an acknowledged leave

**Found by** the authors of two earlier fixes (models), who left [one](resume-confirmed-after-standby-resets.md) and [the other](leave-announced-before-replication.md) case open.

## An owner without its standbys and the store

**Cause.** Only the standbys and the store could tell it of a claim. A gateway that knew did not.

**Fix.** A new owner announces its committed claim to the gateways, ahead of any leave. Each passes that to the previous owner, and repeats it after a reset of their connection.
For 4.5 s after a standby's failure, an owner without the store confirms a resume only once each gateway that it hears has answered a later request.

**Cost.** Such a resume waits up to 0.4 s. A takeover costs each gateway two more messages for each room. A gateway of 7f5a4ee passes nothing on.

## A standby that has taken over without the store

A sweep of 480 variants in virtual time varied the cluster, the members, their gateways and the time of the leave. The standby confirmed the resume in 119, far more than the 2 of 90 that were known.

**Cause.** Its takeover counted as a proof of ownership for the whole partition, even after the previous owner had taken every client back.

It cannot tell this partition from the loss of two hosts, in which members must resume. Only the clients connect the two sides, so their media now decides which side answers.

| Step | Wrong answers |
|---|---|
| Before | 119 |
| The standby serves only while some client sends it media, confirms no member who has asked it to leave, and delays each resume by 1 s for the worker's report | 5. That delay broke `TestMembersResumeWithoutStoreWhileOneZoneHangs`. |
| Only a resume without a session is delayed. The previous owner holds leaves until the reclaimed clients have been with it for 1 s, for at most 30 s. | 9 |
| It also holds them while the clients are with the standby | 3 |
| A standby that has sent clients away by itself also recalls them later | 0 |

The last three were a split call: a client had tried the previous owner's gateways, and was attached to the standby again just before that owner took the call back.

**Cost.** Take a new owner that has lost the store, a gateway and half of the nodes. While all its clients' media has stopped, it confirms no resume. If it has sent clients away, it does so once more, for 4 s.

**Still open.** A side with most nodes needs no media, and confirms resumes although the other side alone reaches the store. It gets the same inputs as after the loss of one zone during a store outage,
and the other side the same as after the loss of two zones with an external store. So either those resumes or those leaves would have to wait for the whole outage. That was not built.
The same holds for a leave that has waited 30 s while a client stays with the standby.

**Tests.** The two former expected failures, and `unclaimed_room_test.go` in `internal/sfu/control`, whose eight passing cases all failed before. None of this was run on real processes.
