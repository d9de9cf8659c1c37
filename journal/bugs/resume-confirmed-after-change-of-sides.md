# A standby confirmed a resume after its client had changed sides and left

**Found by** a developer (a model), as the cost of [an earlier fix](unclaimed-room-refuses-resumes-after-client-outage.md).

**Cause.** One resumed session proved for the rest of the partition that the previous owner had not taken the call back, even after that client had closed its connection and stopped its media.

**Fix.** The proof belongs to the member, and ends when its media stops behind a closed connection. A client in an outage cannot close its connection, and keeps the proof.
In a sweep of 16 partitions in which the clients close their connections and change sides, no resume is confirmed. This was not run on real processes.

**Cost.** Once every client with media has quit, such an owner refuses the members without media until the store returns. So it does a client that resumes without its session.

**Tests.** `TestUnclaimedOwnerConfirmsNoResumeAfterItsClientHasChangedSides` and `TestMembersResumeAtAnUnclaimedOwnerAfterOneClientHasQuit`.

## What stays open

In each row the node without the store has the same inputs in both columns.

| It must confirm | It must refuse | Expected failure |
|---|---|---|
| The previous owner's zone has crashed with the store, and the clients go offline | The clients lose their connections silently, the previous owner takes them back, and one leaves | `TestUnclaimedOwnerConfirmsNoResumeAfterItsClientHasChangedSidesSilently` |
| One zone of three hangs while the store is down | That zone is cut off with the store, and acknowledges a leave | `TestUnclaimedOwnerWithMostNodesConfirmsNoResumeAfterALeave` |

The first row's test passed at first, because the model's client sent its leave on the lost connection, and so told the standby. It now waits for the resume at the previous owner, and fails.
The client need not have resumed at the standby, since its gateway's attach also names the session. Resumes were confirmed 0 to 40 s after the leave, and none in a trial build that ignored `hasResumedSession` in `lacksMediaProof`.

Only the side with the store could prevent the wrong answer, by holding its leaves for the whole partition. It cannot tell that from a crash of the other side's hosts, after which nobody could leave or time out until they return.
A proof that expires was tried for the first row: it ended with the member's connection, and leaves waited for 30 s after the call was taken back. That failed 8 passing tests, and the row's own.
Six of them had members refused after a real failover and an outage of the clients, such as `TestCallContinuesAfterClientOutageAtAnUnclaimedOwner`. The others timed out on the leave.
