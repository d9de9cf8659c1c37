package connection

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/sizelimit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// SnapshotTime is how long after a takeover a paused tile is owed one picture.
const SnapshotTime = 3 * time.Second

// RestorationTime is how long after a takeover the pictures count as being restored.
const RestorationTime = 2500 * time.Millisecond

// Replica is the forwarding state that a standby needs to continue a session.
type Replica struct {
	Uplinks []UplinkStream
	// FallbackUplinks are apart from Uplinks, whose indexes a node of an earlier release uses unchecked.
	FallbackUplinks []UplinkStream
	// Clocks is empty without a fallback stream. Its times include ClockCorrection, which undoes the steps of the sender's wall clock.
	Clocks            []ClockAnchor
	ClockCorrection   time.Duration
	Tiles             []protocol.TileState
	Estimate          bwe.Bitrate
	TransportSequence uint16
	// ScreenPictures holds the pictures of idle screens that the client has received in full.
	ScreenPictures []ScreenPicture
	// LossRate is the downlink's background loss, as a fraction.
	LossRate float64
	// RTT is the round-trip time with empty queues, or 0 if unknown.
	RTT   time.Duration
	Stall StallReplica
	// UplinkEstimate is 0 unless the node steers the sender's bitrate.
	UplinkEstimate bwe.Bitrate
	UplinkLossRate float64
	// Encodings is the last steering sent to the client.
	Encodings protocol.Encodings
	// IsDominantSpeaker orders the keyframe requests after a takeover.
	IsDominantSpeaker bool
	// IsOffline means that the client has stopped sending, and IsUnreachable that either direction of its link is unusable.
	IsOffline, IsUnreachable bool
	// HasInput means that this node has received RTP or RTCP from the client.
	HasInput bool
	// IsCameraSilent keeps the tiles of a camera that sends nothing paused through a takeover.
	IsCameraSilent bool
	// IsDownlinkSaturated means that this node may use the whole estimate, and would for a while after a takeover that it does not notice.
	IsDownlinkSaturated bool
	// SizeLosses is indexed by Direction.
	SizeLosses [sizelimit.DirectionCount]sizelimit.SizeLoss
	// LayerTimestamps holds one instant on the RTP clock of each video stream that has sent a report and has not been stopped.
	// Each is that of the newest picture that its source could send at that instant.
	LayerTimestamps []LayerTimestamp
	// SendTime is that instant on the clock of the absolute send time extension, or 0 if unknown.
	SendTime time.Duration
	// LatestSendTime is the absolute send time of the client's latest packet, and LatestArrivalTime its arrival on this node's clock, or 0.
	LatestSendTime    uint32
	LatestArrivalTime eventloop.Time
	// AudioArrivals holds the latest packet of each audio stream without that extension. Its Time is the arrival on this node's clock.
	AudioArrivals []ClockAnchor
}

// ShiftArrivalTimes converts the arrival times to a clock that is ahead by offset. It modifies no memory that a copy of r shares.
func (r *Replica) ShiftArrivalTimes(offset time.Duration) {
	if r.LatestArrivalTime != 0 {
		r.LatestArrivalTime = r.LatestArrivalTime.Add(offset)
	}
	r.AudioArrivals = slices.Clone(r.AudioArrivals)
	for index := range r.AudioArrivals {
		r.AudioArrivals[index].Time = r.AudioArrivals[index].Time.Add(offset)
	}
}

// ClockAnchor relates the RTP timestamps of one SSRC to a clock: its sender's wall clock, unless stated otherwise.
type ClockAnchor struct {
	SSRC, Timestamp uint32
	Time            eventloop.Time
}

// ScreenPicture identifies a picture of a member's screen on every node.
type ScreenPicture struct {
	MemberID protocol.MemberID
	// SSRC is that of the lowest layer.
	SSRC uint32
	// Timestamps holds that of each layer's latest frame, or 0 if the node has had none.
	Timestamps [profile.ScreenLayerCount]uint32
}

// LayerTimestamp relates the RTP clock of a video stream to those of the sender's other streams.
type LayerTimestamp struct {
	SSRC, Timestamp uint32
}

// UplinkStream binds an SSRC of the client, which stops sending MID and RID once acknowledged.
type UplinkStream struct {
	SSRC       uint32
	MediaIndex int
	Layer      int
	IsRTX      bool
}

// StallReplica is the state of a stall budget. The zero value is that of a new session.
type StallReplica struct {
	CreditChange      time.Duration
	CollapsedEstimate bwe.Bitrate
}
