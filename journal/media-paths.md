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

## An ICE restart that Firefox does not complete over TLS

The transport test read the selected pair after a takeover, and failed in CI because Firefox reported none. Waiting for one showed a defect behind that: in 4 of 24 runs
the restarted generation had two succeeded pairs and no nomination after 4 s, while media continued on the earlier pair with no rejoin. The cause is not known, nor whether it is new.
Commit e9169c5 let the test accept working pairs in that state. A review found that less strict, so it was undone: the test waits for a selected pair, and fails when this defect occurs.
In 16 further runs, eight at a time, Firefox once reported an ICE failure over TCP after the takeover. The test catches that too.
