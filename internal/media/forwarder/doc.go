// Package forwarder is the sans-IO media core of one room: decrypted packets
// in, packets to encrypt out. A Room and its Participants belong to one event loop.
//
// A Participant joins an ingest.Uplink to an egress.Receiver. The Room chooses the speakers and builds the beacons,
// and its relay connects it to the room's other partitions.
package forwarder
