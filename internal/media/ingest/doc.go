// Package ingest turns the packets of a sender into decodable frames, and steers that sender.
//
// An Uplink gives each video packet to the VideoStream of its SSRC, whose assembler and codec build a frame.
// A Track is one video source of one member. It caches the frames and offers each to its Audience.
// Audio goes from a Microphone to the room's AudioSink. The Uplink sends feedback and keyframe requests,
// and limits the sender's encoders to what its link carries and its receivers use. A Mirror is the copy of an
// Uplink in another partition of its room.
//
// An uplink is steered only once it has shown loss or a queue. The signals are:
//   - The encodings message, for the active layers and their bitrates. In Chromium each change of layers costs a keyframe.
//   - REMB, which stops the upper layers within one round trip.
//   - Transport feedback without losses or delays, so that the browser's estimator does not react a second time.
//   - Receiver reports that show loss only while the uplink has room for the browser's FEC.
//   - NACKs of received packets, whose retransmission measures the link.
//
// Everything here belongs to one event loop.
package ingest
