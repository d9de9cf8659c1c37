// Package egress decides what each receiver is sent, and when.
//
// A Receiver's view holds its tiles and allocates their layers. A tile queues the frames that the client can
// decode. The downlink paces the tiles' packets and their repairs within the estimate, and a videoSlot
// numbers them. Audio goes through the audioSlots, and is not paced.
//
// Everything here belongs to one event loop. The owner of a Receiver, Room or Engine sets their exported fields.
package egress
