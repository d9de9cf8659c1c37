package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// TickInterval is the period at which HandleTick is expected.
const TickInterval = 50 * time.Millisecond

// MinRepairedLoss is the loss rate above which a link counts as lossy.
const MinRepairedLoss = 0.008

// Counters are cumulative totals.
type Counters struct {
	MalformedPackets    uint64
	UnknownSSRCPackets  uint64
	UnauthorizedPackets uint64
	KeyframeRequests    uint64
}

// Engine holds what the uplinks of one event loop share.
type Engine struct {
	Loop     *eventloop.Loop
	Counters *Counters
	Pool     framePool

	// Scratch space, valid within one call.
	packet    rtppacket.Packet
	rtcp      []byte
	sequences []uint16
	redBlocks []red.Block
}

// Config configures an uplink.
type Config struct {
	MemberID protocol.MemberID
	Epoch    profile.Epoch
	// PacketOverhead is the bytes that IP, UDP and SRTP add to each packet.
	PacketOverhead int
	// FallbackMID names the m-line of the fallback stream, or is 0 if the session has none.
	FallbackMID int
	HasAudioRED bool
	// IsSlowStart leaves the upper layers off until a tile needs them.
	IsSlowStart bool
	// Downlink is the estimator of the client's downlink, which measures the round trip.
	Downlink *bwe.BacklogEstimator
	// Session is nil for a mirror.
	Session uplinkSession
	Audio   audioSink
}

// uplinkSession is the media session that an uplink belongs to.
type uplinkSession interface {
	SendRTCP(compound []byte)
	// HandleEncodings owns its argument.
	HandleEncodings(encodings protocol.Encodings)
	// HandleStreamChange reports a new SSRC, or a new clock anchor of one.
	HandleStreamChange()
	CanRequestKeyframe(now eventloop.Time) bool
	HasPacketsInFlight() bool
	GetLoad() Load
}

// Load says how short of CPU the event loop is.
type Load struct {
	// IsBusy stops unused layers early, and IsCritical at once.
	IsBusy, IsCritical bool
	// HasBacklog means that packets wait for the loop.
	HasBacklog bool
}

// audioSink receives the audio of every microphone in a room.
type audioSink interface {
	// HandleSpeech reports a packet at the level of speech.
	HandleSpeech(source *Microphone)
	// HandleFrame takes a frame of an audible source.
	HandleFrame(now eventloop.Time, source *Microphone, f *AudioFrame)
	RemoveSource(source *Microphone)
}

// Replica is the state with which another node continues an uplink.
type Replica struct {
	Streams []Stream
	Clocks  []ClockAnchor
	// Estimate is 0 unless the node steers the sender's bitrate.
	Estimate bwe.Bitrate
	LossRate float64
	// Encodings is the last steering sent to the client.
	Encodings                protocol.Encodings
	IsOffline, IsUnreachable bool
	// IsCameraSilent keeps the tiles of a camera that sends nothing paused through a takeover.
	IsCameraSilent bool
}

// Stream binds an SSRC of the client, which stops sending MID and RID once acknowledged.
type Stream struct {
	SSRC       uint32
	MediaIndex int
	Layer      int
	IsRTX      bool
}
