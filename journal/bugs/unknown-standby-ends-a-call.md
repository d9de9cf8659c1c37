# A standby that no client knew took a room from a slow owner

**Found by** the run on 400 nodes, in which 644 participants lost their calls this way.

**Cause.** The gateways were overloaded, so the clients never got the offer with their new standby. A standby that expects no client to answer needs no answer. It took over when the owner stalled, and the owner, which still forwarded, yielded.

**Fix.** If no client with media knows the standby, and none has a connection at a gateway that the standby hears, the owner gets 1.5 s. Its exit, or a report of lost media, ends that wait.

**Cost.** None for a client with a gateway. One without could not have followed sooner.

**Test.** `TestStandbyThatNoClientCanLearnOfOutwaitsAPauseOfTheOwner`.
