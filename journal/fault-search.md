# Searching fault schedules

## Problem

The takeover rules came from a desk review. Scripted tests cover the faults that somebody thought of; the defects that matter are
in the overlaps.

## Design

A schedule is an ordinary scenario file, so a finding replays with `steadycall sim` and needs no tooling of its own. Media is kept
light by slow links and at most one camera a room, not by a special client: a schedule costs about 0.15 s of CPU. Gaps between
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
| A claim that committed late hid the first owner from the second claimant, and the first kept an empty copy of the room | control | It rewrites the header while no client is attached |
| A client that had moved to an uncommitted epoch dropped the surviving owner's offers, while that owner's ICE checks fed its watchdog | clients, gateway | A heartbeat vouches for an epoch |
| An owner that was cut off from its standby acknowledged a new uplink SSRC; the sender stopped naming it, and the next owner never identified it | forwarder | An inherited session that gets unidentified media is told to rejoin |

The failure rate fell from 20% of the first 100 schedules to 10% after the two panics, 4% after the checker and idle-session fixes,
and 1.6% after the rest.

## What remains

Two runs of 10,000 schedules, on different seeds, failed 128 and 153. Each found one new way to lose media for good, which the 6,000
earlier schedules had not, so a third run should be expected to find another. The rest are late recoveries under several faults.
They are not fixed. A checker option that excused a rejoining speaker was rejected, because those listeners do hear nothing; the
search counts that class apart instead.

The second run was worse outside that class: 106 against 64. Between the two, a new owner began to continue sessions by ICE restart
where it had told them to rejoin, and such a speaker no longer falls in the class. That this explains the rise is a guess.

Outside the search, a scenario with a tight `node_egress` showed that a worker got almost none of the cap after a takeover, since shares
followed the previous demand: video returned after 7.5 s, and after 1.0 s with the fix. A run of `full-peak.yaml` without video
showed that calls without tiles never probed, which cost the worst members 8% of their audio.
