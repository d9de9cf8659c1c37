// Package frames is the codec-independent model of video: a Frame with explicit references, the Codec that builds
// and packetizes it, and the Pool and Cache that own its memory. Everything here belongs to one event loop.
package frames
