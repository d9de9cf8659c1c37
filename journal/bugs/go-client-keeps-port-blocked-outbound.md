# A Go client was slow to leave a port that was blocked only outbound

**Found by** an independent tester (a model), with an nftables rule on the datagrams from the client's port. A speaker was unheard for 13 s and needed two new sessions.

**Cause.** Any datagram on the present port restarted the 3 s wait for a second port. The node's media arrived for 5 s more, and its ICE checks for each rejoin.

**Fix.** A second port also opens after 40 unanswered ICE checks in a row, which a rejoin sends in 2 s. Only answers to checks now decide between the two ports.
A timeout on one unanswered check was not chosen: a stable pair is checked every 2.5 s, so a single loss would open a port.

**Results.** On real processes, the speaker is unheard for 3.8 s at a round trip of 40 ms, and for 4.2 s at 200 ms with 5% loss. A listener hears nothing for 2.8 s. All keep their session.
A port that is blocked inbound or in both directions costs 3.0 to 3.7 s, as before.

**Cost.** The socket decodes each STUN packet once more.

**Tests.** `TestSocketLeavesAPortThatIsBlockedOnlyOutbound`, which failed before the fix, and `TestSocketKeepsAPortWhoseChecksAreSometimesAnswered`.
