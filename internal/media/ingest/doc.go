// Package ingest turns the packets of a sender into decodable frames, and steers that sender.
//
// An Uplink gives each video packet to the VideoStream of its SSRC, whose assembler and Codec build a Frame.
// A Track is one video source of one member. It caches the frames and offers each to its Audience.
// Audio goes from a Microphone to the room's AudioSink. The Uplink sends feedback and keyframe requests,
// and limits the sender's encoders to what its link carries and its receivers use.
//
// Everything here belongs to one event loop. Other packages only read the exported fields, unless a
// field's comment says otherwise.
package ingest
