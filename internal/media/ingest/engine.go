package ingest

import (
	"github.com/curvato/steadycall/internal/media/assembly"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Engine holds what the uplinks of one event loop share.
type Engine struct {
	*connection.Worker
	assembly.Pools

	// Scratch space, valid within one call.
	packet    rtppacket.Packet
	redBlocks []red.Block
}

// TrackSources is the order of an uplink's tracks.
var TrackSources = [...]protocol.Source{protocol.SourceCamera, protocol.SourceScreen, protocol.SourceFallback}

// Config connects an uplink to the rest of its session and room.
type Config struct {
	Engine   *Engine
	Client   *connection.State
	Downlink *transmit.Link
	// Observer is unused by a mirror.
	Observer Observer
	Audio    AudioSink
	Tracks   [len(TrackSources)]*Track
}

// Observer learns the changes of an uplink that its client, its standbys or its mirrors need at once.
type Observer interface {
	// HandleEncodings owns its argument.
	HandleEncodings(encodings protocol.Encodings)
	HandleNewStream()
	HandleClockChange()
	IsDominantSpeaker() bool
}

// AudioSink receives the audio of every microphone in a room.
type AudioSink interface {
	// HandleSpeech reports a packet at the level of speech.
	HandleSpeech(source *Microphone)
	// HandleFrame takes a frame of an audible source.
	HandleFrame(now eventloop.Time, source *Microphone, f *AudioFrame)
	RemoveSource(source *Microphone)
}
