package wire

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// The types of this file mirror those of the media plane, which documents their fields. They are
// separate because gob identifies a field by its name: renaming one there must not change the format.

// RoomKey is a mediaplane.RoomKey.
type RoomKey struct {
	Name  string
	Epoch profile.Epoch
}

// SessionKey is a mediaplane.SessionKey.
type SessionKey struct {
	Room      RoomKey
	MemberID  protocol.MemberID
	SessionID uint64
}

// Candidate is an ice.Candidate.
type Candidate struct {
	Address   netip.AddrPort
	Protocol  string
	RelayHost string
}

// ICEGeneration is an ice.Generation.
type ICEGeneration struct {
	Generation       uint32
	LocalUsername    string
	LocalPassword    string
	RemoteUsername   string
	RemotePassword   string
	IsNominationHeld bool
}

// SessionReplica is a mediaplane.Replica.
type SessionReplica struct {
	SRTPProfile    uint16
	KeyingMaterial []byte
	UplinkIndexes  []UplinkIndex
	Media          MediaReplica
}

// UplinkIndex is a secure.StreamIndex.
type UplinkIndex struct {
	SSRC      uint32
	Index     uint64
	RTCPIndex uint64
}

// MediaReplica is a forwarder.Replica.
type MediaReplica struct {
	Uplinks, FallbackUplinks []UplinkStream
	Clocks                   []ClockAnchor
	Tiles                    []protocol.TileState
	Encodings                protocol.Encodings
	Estimate, UplinkEstimate bwe.Bitrate
	LossRate, UplinkLossRate float64
	RTT                      time.Duration
	TransportSequence        uint16
	Stall                    StallReplica

	IsDominantSpeaker, IsOffline, IsUnreachable, IsCameraSilent bool
}

// StallReplica is an egress.StallReplica.
type StallReplica struct {
	CreditChange      time.Duration
	CollapsedEstimate bwe.Bitrate
}

// UplinkStream is an ingest.Stream.
type UplinkStream struct {
	SSRC       uint32
	MediaIndex int
	Layer      int
	IsRTX      bool
}

// ClockAnchor is an ingest.ClockAnchor.
type ClockAnchor struct {
	SSRC      uint32
	Timestamp uint32
	Time      eventloop.Time
}

// MediaStats is a forwarder.ParticipantStats.
type MediaStats struct {
	DownlinkEstimate bwe.Bitrate
	DownlinkLossRate float64
	UplinkBitrate    bwe.Bitrate
	UplinkLossRate   float64
	RTTMillis        int64
	IsShedding       bool
	IsUnreachable    bool
	Tiles            []TileStats
}

// TileStats is an egress.TileStats.
type TileStats struct {
	protocol.TileState
	RequestedHeight int
	ForwardedHeight int
	TemporalLayer   int
	StallReason     protocol.PauseReason
}
