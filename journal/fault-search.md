# Searching fault schedules

## Problem

The takeover rules came from a desk review. Scripted tests cover the faults that somebody thought of; the defects that matter are
in the overlaps.

## Design

A schedule is an ordinary scenario file, so a finding replays with `steadycall sim` and needs no tooling of its own. Media is kept
light by slow links and at most one camera a room, not by a special client: a schedule costs about 0.2 s of CPU. Gaps between
faults are drawn from 100 ms, 1 s and 5 s scales, so that most second faults land inside the first one's takeover or ICE restart.
Fault lengths cluster near the suspicion timeout for the same reason.

The five promises alone miss a cluster that is wrong but still carries media, so the search also checks the servers' final state.
That check found the zombie owner below.

Minimization drops faults and rooms one at a time while the kind of failure stays. It usually leaves one to three faults.

## Findings

| Finding | Where | Fix |
|---|---|---|
| Negative ring index for a repaired audio frame from before the slot's binding | forwarder | Check the sequence first |
| Watchdog timer fired on an ended session | Go client | Stop the timer |
| A rejoin instruction that was later cancelled did not stop the clock | checker | It stops the clock until the cancellation |
| Speech of a member who was never admitted ran the listeners' clock | checker | A sender counts from its first session |
| A session with under 20 packets a second waited 6 s for a dead owner | clients | One timeout, and a ping to the gateway |
| An owner that hears nothing still sends RTCP, which satisfied the watchdog | clients | Only media and transport feedback count |
| A takeover that never committed left a client with a session ID above the surviving owner's; it ignored every offer for ever | control | Allocate above the client's ID |
| A drain gave up within a second when its peers were briefly silent | control | Wait for them |
| After 0.5 s without feedback the estimate sat at its floor for 5 s: a probe on an idle link was never evaluated | estimator | Evaluate a train when its feedback arrives |
| A claim that committed late hid the first owner from the second claimant, and the first kept an empty copy of the room | control | It rereads the header |

The failure rate fell from 20% of the first 100 schedules to 10% after the two panics, 4% after the checker and idle-session fixes,
and 1.6% after the rest.
