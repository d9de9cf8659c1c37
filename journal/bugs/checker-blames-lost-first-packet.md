# The checker blamed a new owner for packets that the network had lost

**Found by** a run on separate machines, and reproduced by an independent tester (a model): "sequence 2: the packet does not continue the frame of its predecessor".

**Cause.** A new owner's first transport sequence number was arbitrary, so the loss of its first packets left no gap. The drivers named only what their own faults had dropped.

**Fix.** As in a0b6490, each owner starts at 1 more than a multiple of 1,024, and the drivers name nothing. In addition, a gap does not excuse a stream whose own first packet arrived.
Excusing every stream that starts above 1 was rejected, since it would hide a node that skips the start of a keyframe.

**Cost.** The jump at a takeover is up to 1,024 larger. Against an earlier node, the checker counts unobserved packets after each takeover.

**Tests.** `TestNewOwnerAlignsItsFirstTransportSequence`, and five cases of `TestDecodability` on a new owner, of which three must be reported.
