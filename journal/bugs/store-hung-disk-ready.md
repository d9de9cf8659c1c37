# A store member with a hung disk reported ready

**Found by** two independent testers (models). They blocked one member's writes. Its `/readyz` stayed 200 and no alert fired, so the next step of a rolling restart stopped the store.

**Cause.** Readiness was etcd's view of its leader, which the blocked goroutine updates. A sync that never ends adds no sample to the histogram.

**Fix.** Twice a second, a member does a linearizable read and syncs one byte. It is ready only while both have succeeded within 3 s, which is
evaluated when it is asked. The read alone was rejected, because it succeeds on an idle store. A hung leader no longer tells the others that it leads.
`/healthz` fails only after 30 s, because a supervisor that restarts two slow members would stop the store.

**Cost.** Two syncs and two quorum reads a second on each member.

**Test.** `TestMemberWithAHungDiskIsNotReady`.
