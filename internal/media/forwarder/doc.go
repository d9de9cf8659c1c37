// Package forwarder is the sans-IO media core of one room: decrypted packets
// in, packets to encrypt out. A Room and its Participants belong to one event loop.
//
// A Participant joins an ingest.Uplink with an egress.Receiver and drives both. The Room chooses the
// speakers, and its relay and mirrors connect the partitions of a large room. The Engine divides the
// node's egress, and sheds video while the loop is short of CPU.
package forwarder
