// Package ingest turns the packets of a sender into decodable frames, and steers that sender.
//
// An Uplink gives each video packet to the VideoStream of its SSRC, whose assembler and codec build a frame.
// A Track is one video source of one member. It caches the frames and offers each to its Audience.
// Audio goes from a Microphone to the room's AudioSink. The Uplink sends feedback and keyframe requests,
// and limits the sender's encoders to what its link carries and its receivers use. A Mirror is the copy of an
// Uplink in another partition of its room.
//
// Everything here belongs to one event loop. docs/uplink.md states the rules.
package ingest
