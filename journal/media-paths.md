# Media paths: ICE roles, TCP and TLS

## Problem

A standby must be able to continue a client's transport with no signalling. That has to hold on UDP, and also for the
clients who need it most: those whose network allows only TCP, or only TLS to port 443.

## ICE agent

We wrote a sans-IO controlling agent instead of using pion/ice, which runs goroutines and reads the clock, and so cannot
run in the simulator. The node never receives client candidates. A pair exists once an authentic check has arrived, which
removes trickling, mDNS and gathering from the join.

- **Priorities.** The first idea was the usual RFC 8445 formula with the epoch in the local preference. A pair's priority is
  dominated by the lower of its two candidates, so a client's interface could then outrank the epoch. The node's priorities are
  now tiny (`32 × epoch + rank`), always the lower of the two, and decide the order alone. Chromium 156 and Firefox 153 accept them.
- **The first check nominates.** This saves a round trip for each join. It can nominate TCP just before UDP answers; the agent then
  nominates UDP, which both browsers accept because its priority is higher.
- **Nomination retry.** It began at 50 ms. With a paused owner, 1,280 affected clients and a third of them on weak links, 20 ms
  lowered the simulated p99 audio gap from 642, 608 and 667 ms to 574, 554 and 558 ms on three seeds.
- **A half-applied restart.** Between `setRemoteDescription` and `setLocalDescription`, a browser can combine its old user name
  with the node's new one. The node could never check such a pair, so it drops it once the answer has arrived. This came from
  reasoning about the browser, not from a failure.

## TLS

| Option | Result |
|---|---|
| `ssltcp` candidates | Not tried. As we recall, it is Chromium's imitation of a handshake, not TLS, and Firefox lacks it. |
| A separate TURN server | Not built. It is one more process whose death ends calls, outside the takeover. |
| A TURN relay with real sockets in each node | Not built. It needs secret credentials, port ranges and peer filters, or it is an open relay. |
| **A TURN endpoint with no relay sockets** | Chosen. pion/turn speaks the protocol, and the "relay" is a queue into the node's own worker. |

The offer names the endpoints of both owner and standby. The browser pairs every allocation with every candidate, and only
the pairs that stay on one node succeed. So the path to the standby does not depend on the owner, and takeover needed no new
code. A connection is closed unless the node sends on it, and the node answers only authentic checks, so the public
credential gives a stranger 35 s of an idle socket.

`test/browser/transports.test.js` holds a Chromium and Firefox call through SIGKILL of the owner on TCP and on TLS. Not
tested: Safari, real proxies and real NATs.

## What went wrong

- Firefox did not connect at all at first, and we suspected the small priorities. Its statistics showed no candidate pair:
  it does not pair its LAN address with a loopback server. The product was right and the test setup was wrong.
- With VP9 and H.264 the offer is 26 KB, and 53 KB with the standby's. That is 1.4 s on a 300 kbit/s link, so the gateway compresses large messages.

## Nonces

Owner and standby share keys, and audio is resent by encrypting the same packet again. One forwarder bug could therefore
repeat a GCM nonce with different content. The worker checks each ciphertext before it leaves: the SSRC must be the epoch's, video
must advance, and a repeated audio number must have the same tag. It costs about 1% of a loaded node's CPU, which we accepted.

## Four causes of one intermittent test

The transport test failed in about one run of five. Over TLS, Firefox had two succeeded pairs and no nomination after the ICE restart that follows a takeover.
Over TCP it sometimes reported an ICE failure. Commit e9169c5 let the test accept that state; a review found it less strict, and it was undone.

We suspected the immediate restart, the nomination hold, TURN permissions, cancelled pairs, and a nomination that Firefox had acknowledged and discarded.
All were wrong. The causes came from merging a trace of our agents with Firefox's log (`MOZ_LOG=nicer:3,mtransport:3`) and listing the nodes that each generation reached.

### Equal relayed addresses

A node made up each relayed address from its own IP address and a connection counter, so nodes on one host issued the same ones. Firefox closes an
allocation whose address it already has, and that allocation was its only path to that node. In 18 of 24 runs it missed a standby at the join, which no test noticed.
The test failed when the missed node was the owner: the two succeeded pairs were the standby's.

| Option | Result |
|---|---|
| A random port | Not built. About one restart in 5,000 would still collide. |
| **The node's own UDP address for every allocation** | Chosen. It differs between nodes by construction. Firefox keeps one allocation for each node, where it had one for each interface; it never moves to a lower pair anyway. |

After the change Firefox reached all three nodes in 16 of 16 runs. The cluster of three then needed no restart after the takeover, so the test now has four nodes and waits for the new standby.

### Chromium stops gathering

In at least 2 of 110 runs Chromium rejoined at the takeover, because the first standby had never heard from it. Its statistics showed no relay candidate for that node, although
the TCP connections had opened. Chromium stops gathering when a pair of the new generation becomes writable, and discards the allocations that are still in progress. On loopback that is a rare race;
with nodes at different distances it would be the rule. With the nodes' connections opening 0, 500 and 1,000 ms late, 4 of 4 runs missed a standby for 30 s.

A page cannot ask for continual gathering. So a relayed Chromium client applies a restart's offer without its candidates, and adds them when gathering is complete, or after 1.5 s.
The same test then passed 9 of 9 times. Other clients, and a restart that a new owner needs for the media itself, do not wait.

### Chromium prunes pairs by network

With those two fixed, 2 of 60 runs still had a gap of 2.2 s: Chromium acknowledged the first standby's nomination and stayed on the second standby. It keeps only the best pair of each network
(an interface and address family), except on the network of the selected pair. So the first standby's pair survives only there. A pruned pair still answers checks, but is never selected.
A proxy with a random delay on each connection reproduced this in 3 of 30 takeovers. In all three, the owner had nominated the restart on another network than the first generation.
Any client with two networks is exposed, also on UDP.

| Option | Result |
|---|---|
| Nominate every pair of the standby | Not built. It does not help when all of them are pruned, and the node would not know which one the client took. |
| Prefer the client's highest priority | Not built. The first generation takes whichever network answers first, and the pruning follows that. |
| **Keep the network across a restart** | Chosen. Chromium names it in an attribute of its checks. A standby, which does not know the selected network, prefers the one that sent the latest check. |

The same experiment then had no such case in 30 takeovers. Its random delays also caused a needless takeover on these single-client nodes, twice before the change and once after.

### Firefox's TCP port

Firefox draws the local port of its TCP candidate at random from 49152 to 65535, and does not check that it is free. If it is not, every connection of that generation fails at once, and ICE fails 5 s later.
We did not see the `bind` error itself. The evidence is Firefox's source, and that the seven failed ports which we examined were all even and below 61000, as those of Linux's `connect` are.
Six of 24 runs failed so while the machine ran other work.

The SDK already rejoins then, and media continues on the earlier pair for those 5 s. A second restart would be sooner, but Firefox closes the working generation when it gets one; it was not built.
The test now runs on `::1`, where the machine's other sockets are not, with unchanged assertions.

### Result

Three at a time, the TCP test passed 60 of 60 runs twice, and the TLS test 60 of 60 at 4a62d3f. Two earlier series over TLS each had one failure from another cause. One is the first keyframe, in
[browser-sdk.md](browser-sdk.md). In the other, Firefox's connection to the test closed during an ICE restart, as if the browser had crashed; we did not find out why.
