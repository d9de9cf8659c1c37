# A new mesh connection took five round trips to answer

**Found by** a review (a model) of the profiles of the run with 400 nodes.

**Symptom.** A lookup over a new connection took 540 ms at a round trip of 100 ms. Each connection kept 316 KB of heap, and a gateway has one to every node.

**Cause.** The first message in each direction carried gob's description of every message type: 20 KB, which exceeds TCP's initial window. The receiver compiled a decoder for each type.

**Fix.** Only the fields that an envelope sets are encoded, each as its own gob value. That lookup takes 310 ms. See [message-cost.md](../message-cost.md#the-mesh-among-400-nodes).

**Test.** `TestFirstMessagesOfAConnectionFitTheInitialCongestionWindow` in `internal/cluster/mesh`.
