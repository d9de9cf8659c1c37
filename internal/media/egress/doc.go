// Package egress decides which video each receiver is sent, and when.
//
// A Receiver's view holds its tiles and allocates their layers. A tile queues the frames that the client can
// decode. The downlink paces the tiles' packets and their repairs within the estimate.
//
// Everything here belongs to one event loop. docs/media.md states the rules.
package egress
