# Sans-IO cores on one kind of event loop

## Problem

`sim` must run the production forwarding, roster, placement and failover code, give one result for one seed, and
still be fast enough to tune with. Code that owns goroutines, sockets or `time.Now` cannot do that.

## Options

| Option | Judgement |
|---|---|
| Each state machine returns a deadline from `Poll`, as in str0m | Purest, but every parent must merge the deadlines of its children. A room of 300 has thousands |
| Goroutines under `testing/synctest` | Scheduling order is not repeatable, and it is not available outside tests |
| An injected `eventloop.Loop` with a clock and reusable timers | Chosen. It does no I/O, timers fire in a fixed order, and setting one does not allocate |

These were compared on paper only.

An SFU is split into a control loop and media workers that exchange immutable messages. JSON, SDP and store results
therefore never delay a packet, and the simulator can run each loop on any thread.

## Result

The parts were written side by side against these interfaces. The first time they were linked, `smoke.yaml` passed in
`sim`, and the Chromium takeover tests passed on their first run. The first larger scenario found one panic, a negative
ring index for a late audio repair.

## Smaller decisions

- **A grant is one number.** SSRCs, candidate priority and nomination value all derive from the epoch, so there is no
  second counter to keep unique.
- **The estimate travels in an RTP header extension**, for clients that negotiate it. Reports over signalling would lose
  their last second in a crash, exactly where promise 4 is hardest, and an RTCP packet for each change would cost about
  11 kbps on a 300 kbps link. The extension costs 4 bytes a packet.
- **Whole frames are forwarded.** A frame is sent only when it and its references are complete, which makes promise 2
  hold by construction and lets the node cut equal-sized packets. Delay between good links still has a p95 of 60 ms.
