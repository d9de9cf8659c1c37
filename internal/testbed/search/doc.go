// Package search runs random fault schedules in the simulator and minimizes those that fail.
//
// Each seed draws a cluster of 2 to 5 nodes, a quarter of them nearly full, two or three small rooms on slow links, and up
// to six overlapping faults. They are timed to strike joins, leaves, takeovers and ICE restarts in progress. Half of the
// rooms have clients without the fallback stream.
//
//   - --extended: draws every action, rooms of up to six with three cameras and a screen share, and links whose rate
//     changes.
//   - --limited-cpu: gives each node 0.05 to 0.5 cores, so that joins and takeovers put its loops behind. Half of the
//     schedules also throttle several nodes.
//   - --regions: spreads the cluster and the members over three regions. Two thirds of the schedules also fail a whole
//     region.
//   - --audience: adds one to three audience members to each room, with promotions, demotions and removals.
//   - --spread: divides every room into sections of one or two members, so that it spans nodes.
//   - --requests: adds data messages, resumes, mutes, blocks, removals and ends to the seed's schedule, and up to two
//     partitions that can cut clients off with their node. With --extended, one schedule in four instead loses the store and
//     several nodes while an earlier holder is away.
//
// A schedule fails on a violation, a panic, or a wait that only the simulated operator has ended. It also fails if, 12 s
// after the last possible recovery:
//
//   - a room lacks exactly one owner and two standbys (one on two nodes), its committed roster is wrong, or a standby does
//     not reach every member;
//   - a request of the server API is not confirmed, or a data message has waited 5 s for its echo or delivery.
//
// The search excuses a lost roster only if a fault destroyed its last copy, in the store and in the running nodes. A
// rolled-back disk is no copy, since nothing proves it current. The promises still hold until that fault. After it, each
// client must end its call or agree with the final read, and no generation may repeat a version, unless a rollback has left
// no node or gateway to witness it. While every node runs, only a commit that no node or client has learned of may be lost.
package search
