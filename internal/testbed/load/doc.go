// Package load runs a scenario in real time: synthetic participants on real
// sockets, behind links emulated in user space, against real server processes.
//
// # Local cluster
//
// A process that ends without a fault, or fails during its drain, fails the run. Faults are injected as follows.
//
//   - kill, wipe and rollback send SIGKILL. The last two restart on an empty disk, or on a copy from 30 s before the fault.
//   - crash sends SIGSTOP, so that no connection is reset, and SIGKILL at the recovery.
//   - pause and throttle send SIGSTOP and SIGCONT, and drain sends SIGTERM.
//   - For the isolate actions and partition, relays between the processes hold their TCP streams until the recovery. The
//     generator drops the clients' datagrams and holds their WebSockets.
//   - For packet-loss and rate-limit, the generator drops and queues datagrams. The relays delay a TCP stream until each
//     lost part would have been retransmitted.
//
// The keys of the scenario's cluster section apply as follows.
//
//   - node_egress: it configures each node's limit, and puts a queue of 50 ms at that rate in front of its receivers.
//   - zone_rtt, region_rtt, region_loss: the relays delay the streams between processes, and the generator the clients'
//     traffic with other regions. Streams have no congestion window.
//   - node_cores: every 5 ms, a node that has used more than its CPU time is stopped with SIGSTOP until it is within its
//     limit. Needs Linux.
//   - machine: small-vm: it is refused, because the nodes run on this machine's cores.
//
// The relays run in the generator's process, so their CPU time is not part of the cost figures.
//
// # Existing cluster
//
// The key signs the participants' tokens, and an admin token for the final read of each roster. Room names get a random
// prefix. The report has no cost figures.
//
// The existing cluster keeps its own processes, zones and limits. A scenario with zone_rtt or node_cores is refused. One
// with regions needs the servers' address ranges, as --region-networks us=10.1.0.0/16,eu=10.2.0.0/16. The generator then
// adds region_rtt and region_loss between each client and the servers of other regions, so it should be near all of them.
// node_egress, node_max_participants and server faults are not applied, and each gets a warning.
//
// Each node that stops sending media within 3 s of a --fault-at counts as failed, from its last packet. Without that flag,
// the takeover is reported as spurious, and an outage of over 3 s makes the run invalid. --fault-at TIME=IP:PORT names the
// node by its media address, so that no other node counts. Use it for partial partitions: a node that receives nothing still
// sends reports, and then counts as failed from its last audio packet. A --fault-at that matches no node is listed as not
// run, since that node may have had no call. With a spurious takeover, it makes the run invalid. A drain needs no option:
// the servers announce it to the clients, and the report lists it as a fault with the action drain.
//
// Shards count from 0 or from 1. A shard holds whole rooms and dates each fault by the packets that it received, so every
// delay and gap is measured on one clock. The clocks need to agree only to within the 3 s above. merge refuses missing or
// repeated shards, and records of another plan.
//
// # Cost and validity
//
// The forwarding nodes are sampled every 2 s, from 5 s after the last planned arrival (at the latest from the middle of the
// run). CPU is the user and kernel time of their processes, standby duty included; packets are those in and out. On
// loopback, the sender's CPU time includes delivery to the receiving socket. The generator's sockets accept coalesced
// datagrams, so a segmented send stays whole, as on a network card that segments UDP.
//
// A run is invalid if a generator thread was over 50 ms late for 1% of the time or ever 400 ms late, or if the generator's
// sockets dropped over 0.1% of their packets.
package load
