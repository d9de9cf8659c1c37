// Package egress decides which video each receiver is sent, and when.
//
// A Receiver's view holds its tiles and allocates their layers. A tile queues the frames that the client can
// decode. The downlink paces the tiles' packets and their repairs within the estimate.
//
// Invariants:
//   - A frame is sent only if all its references were sent in full since the last keyframe.
//   - A change of layer or source starts at a keyframe, and a tile never goes back in capture time.
//   - Sequence numbers are assigned as packets leave the pacer, so a dropped frame leaves no hole.
//   - All repair comes out of the estimate, and audio never waits for video.
//
// Everything here belongs to one event loop.
package egress
