# An owner kept the only copy of an acknowledged leave although it reached its peers

**Found by** the extended search, seed 150002110. A standby took a room over while both other nodes were cut off from their peers for 0.6 s, and the last three members left.
Every store disk was wiped 4 s later, and that owner crashed 5 s after the links had healed. The other nodes wrote back the roster from before the leaves.

**Cause.** An owner appointed no standby for an empty room, unless it had revocations or waiting webhooks. The copies of an ended room are replenished only after its release, which takes 5 s.
A test then showed a second way: an appointment needs a commit, so an owner without standbys gave nobody a copy while the store was down, which is when the store may have lost its data.

**Fix.** An empty room needs standbys if this owner has changed its roster or has taken it over. While the store fails and no standby is live, the owner sends its committed state to the nodes whose grants wait for the commit.
A room that was claimed empty and is unchanged still gets no standby: it has nothing to lose, and refused joins claim such rooms.

With the schedule's faults, 12 of the 100 seeds from 150002100 failed before the fix, and none after it.

**Cost.** One write and two snapshots for an empty room that loses a standby in its last 5 s. In a store outage, one further snapshot to each appointed node of a room without a live standby. Both messages exist in commit 7f5a4ee.

**Limits.** A copy grants no right to take over. While the store is down, an appointed node that fails is not replaced, and a room that has a live standby or an uncommitted claim gets no further copy.

**Tests.** `TestLeaveWithoutStandbysIsCopiedWhenPeersReturn` and `TestRoomThatIsEmptyAtItsTakeoverGetsStandbys` in `internal/sfu/control`, and `room-ends-without-standbys.yaml` of the search. Each failed before the fix.
