// Package forwarder is the sans-IO media core of one room: decrypted packets
// in, packets to encrypt out. A Room and its Participants belong to one event loop.
//
// Video passes through these types:
//
//   - A sender's uplink gives each packet to the videoStream of its SSRC, whose assembler and codec build a frame.
//   - A track is one source of one member. It caches the frames and offers each to its tiles.
//   - A receiver's view holds its tiles and allocates their layers. A tile queues the frames that it can decode.
//   - The downlink paces the tiles' packets and repairs within the estimate, and a videoSlot numbers them.
//
// Audio goes from a microphone to each receiver's audioSlots, and is not paced. An uplink's steering
// and encodingControl limit its sender. A relay and mirrors connect the partitions of a large room.
//
// docs/media.md and docs/uplink.md state the rules.
package forwarder
