# A drain dropped its calls if its only peer hung for over 5 s

**Found by** the simulator of a0b6490 ([cpu-model.md](../cpu-model.md#what-the-shared-model-found)). In the product's `sim`, with that peer paused for 9 s, the draining node exited early and every member needed a new session.

**Cause.** The mesh closes a connection after 5 s of silence, and the drain took any closed connection for an exit. The existing test passed because the control-plane model closes no idle connection.

**Fix.** Only a connection that closes without a silence before it counts as an exit.

**Cost.** A drain whose only peers have failed silently, and are still registered, takes its full 20 s.

**Test.** `TestDrainWaitsForItsOnlyPeerBeyondTheIdleTimeout`.
