# The control plane's invariants in the fault search

## Problem

The search drew only joins, leaves and media. It passed 20,000 schedules of a control plane whose README listed 21 cases of
lost data and wrong answers, because no schedule asked the questions: nobody was removed, and nobody sent a message.

## Design

The checker uses only what clients and API callers observe. A frame or message counts against a 200 if it *originated* after
the reply, so no bound on delays is needed. Frames count where they enter the link of a client that is still open, since the
design believes a client's acknowledgement.

The one exception is the excuse for a lost roster. `sim/copies.go` compares the highest roster version in the store and in the running
nodes before and after each destructive fault. Inferring copies from the fault list was rejected: it cannot tell which nodes held
the room, and would excuse a server that discards its copy.

`--requests` draws from its own random stream, so the plain and extended schedules keep their faults.

## What each step found in the old control plane

| Schedules | Seeds | Gaps or reordered messages | Media after a 200 | Resume after a leave |
|---|---|---|---|---|
| Requests, resumes, partitions of servers | 800 | 87 | 0 | 1 |
| The same, and clients cut off with their node | 500 | 58 | 4 | 1 |

The first version found no false 200, and that was the test's fault. A simulated client reached every gateway, so it learned of
its removal within a round trip and closed its session. A stale node can leak only to clients on its own side. The `cutoff` key puts them there.

The first version also reported only a schedule's first failure. Gaps were so common that they hid everything else, so each kind now has its own finding.

## The models

Two models are new. The one for shared resume transactions shows that a resume must not share a transaction that is already in flight.

The one for the store's clock refuted the rule as designed: "advance by compare-and-swap, to the value read plus the time since that read".
A gateway reads v and pauses, or waits out an outage, for a time T. A revocation commits with the expiry v + lifetime. The gateway then
writes v + T, and the revocation expires T early. The model is safe with three additions: each step is bounded, each expiry includes
that bound, and the expiry starts from a value that is current at the commit.
