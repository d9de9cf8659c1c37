# One broken path between two sections stopped a call, or a join

**Found by** an independent tester (a model), on processes.

**Symptom.** With the packets between two sections' owners dropped, no media crossed for the 45 s observed, and each member rejoined 29 times. With only TCP dropped, a member who reloaded was acknowledged and listed, and got no offer.

**Cause.** Missing reports only raised a counter. A replacement got its predecessor's section, whatever that section's state.

**Fix.** A section [moves to a standby with better paths](../section-paths.md). Every join, also a replacement, gets only a section that answers the writer and exchanges datagrams with it. The gap is now 2.8 s, with one rejoin.

**Tests.** `relay_fault_test.go` in `internal/sfu/control`.
