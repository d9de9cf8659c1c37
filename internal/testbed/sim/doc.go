package sim

// The simulator's models of what it does not run.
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
