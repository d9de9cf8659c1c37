// Package sim runs a scenario in virtual time, on the production gateway core,
// node control plane, media workers and client core. The store, the networks
// and the cryptography are models. One seed gives one result on any number of threads.
//
// Time advances in windows of three phases: the control plane (gateways,
// control loops and store) on one thread; then the media workers; then the
// clients. A message to a later phase arrives within the same window. One to an
// earlier phase waits for the next window, which is never longer than a client's
// one-way delay. The clients of some rooms and the workers that may serve them form
// a partition, so media never crosses partitions, and they run in parallel.
// The partition of a large room is divided into shards, which run each phase in parallel.
// A window skips the workers and clients that are not due.
//
// # Models
//
//   - DTLS and SRTP: real flights, sizes and retransmission; no cryptography.
//   - Connections between servers: TCP with 0.1 to 1 ms of latency, plus the distance. A new connection takes two round
//     trips. A partition or a lost segment delays messages until a retransmission, and 5 s of silence closes the connection.
//     There is no congestion window.
//   - Media between nodes: datagrams with 3 ms of latency, and up to one window more, plus the distance, its loss and the
//     faults of both nodes.
//   - Store: one linearizable database behind its members. Commits take 1 to 8 ms, plus the way to the leader and its round
//     trip to a majority. Elections take 0.6 to 1.2 s, plus three to six round trips. A restarted member's catch-up takes 2
//     s. A request that timed out may commit seconds later. After the loss of all disks it continues from the most advanced
//     one.
//   - node_egress, rate-limit: a 50 ms drop-tail queue, updated every 10 ms. node_egress caps only media. The sizes of
//     messages between servers are estimates.
//   - CPU without node_cores: takes no virtual time. A packet counts as 3 µs towards admission and shedding. A node has 2 to
//     64 groups of workers, by room count. A room's name selects its group, which has one worker, or up to four for a large
//     room.
//   - Worker to control loop: up to 10 ms for each event, which is slower than in a real node.
//
// # CPU
//
// With node_cores, a node's work takes virtual time. Its control loop, its other goroutines and its media workers are
// threads that share the cores fairly. A busy worker's datagrams wait in a socket buffer of 2,048, and the control loop's
// messages leave late. Gateways and store members have no limit.
//
// The model is optimistic for nodes far below one core, where small batches make a real packet cost two to three times as
// much. A room's name selects its worker. If any room has over 32 members, all workers of a node are modelled as equally
// loaded, and the run uses one thread. Otherwise it uses at most one thread for each worker of a node.
package sim
