package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/protocol"
)

// Quality is the reply to GET quality. Bitrates are in bits per second, and loss rates are fractions of 1.
// A figure is nil if the node does not know it.
type Quality struct {
	// Findings say in words what limits the member's call, most serious first.
	Findings         []string `json:"findings"`
	IsAttached       bool     `json:"attached"`
	IsMediaConnected bool     `json:"mediaConnected"`
	IsProtected      bool     `json:"protected"`
	// DownlinkEstimate and UplinkEstimate are the node's beliefs about the capacities.
	DownlinkEstimate *bwe.Bitrate `json:"downlinkEstimate"`
	UplinkEstimate   *bwe.Bitrate `json:"uplinkBitrate"`
	// The other figures are measured over the last 3 to 6 s.
	DownlinkThroughput *bwe.Bitrate `json:"downlinkThroughput"`
	DownlinkLossRate   *float64     `json:"downlinkLossRate"`
	UplinkThroughput   *bwe.Bitrate `json:"uplinkThroughput"`
	UplinkLossRate     *float64     `json:"uplinkLossRate"`
	RTTMillis          *int64       `json:"rttMs"`
	Tiles              []Tile       `json:"tiles"`
}

// Tile is one video that the member has subscribed to.
type Tile struct {
	protocol.TileState
	RequestedHeight int `json:"requestedHeight"`
	ForwardedHeight int `json:"forwardedHeight"`
	// Limit says why a playing tile is below RequestedHeight.
	Limit protocol.PauseReason `json:"limitedBy,omitempty"`
}

var pauseExplanations = map[protocol.PauseReason]string{
	protocol.PauseDownlink: "the downlink is too slow",
	protocol.PauseSender:   "their senders deliver no video",
	protocol.PauseNoSlot:   "the member has no free video slot",
	protocol.PauseCodec:    "the member cannot decode their codec",
	protocol.PauseOverload: "the node is out of CPU or egress",
}

var limitExplanations = map[protocol.PauseReason]string{
	protocol.PauseDownlink: "this member's downlink has no room for a larger layer",
	protocol.PauseSender:   "their senders deliver no larger layer",
	protocol.PauseCodec:    "the member cannot decode the codec of the larger layers",
	protocol.PauseOverload: "the node is out of CPU or egress",
}

func describeQuality(stats wire.MemberStats) Quality {
	quality := Quality{IsAttached: stats.IsAttached, IsMediaConnected: stats.IsMediaConnected, IsProtected: stats.IsProtected, Tiles: []Tile{}}
	if stats.IsMediaConnected {
		quality.setLinkFigures(&stats.Media)
	}
	for _, tile := range stats.Media.Tiles {
		quality.Tiles = append(quality.Tiles, Tile{tile.TileState, tile.RequestedHeight, tile.ForwardedHeight, tile.Limit})
	}
	quality.addFindings(&stats.Media)
	return quality
}

func (q *Quality) setLinkFigures(media *forwarder.ParticipantStats) {
	// A client that sends nothing also reports nothing about its downlink.
	if media.IsOffline {
		q.UplinkThroughput = new(bwe.Bitrate(0))
		return
	}
	if media.UplinkPacketCount > 0 {
		q.UplinkThroughput, q.UplinkLossRate, q.UplinkEstimate = &media.UplinkThroughput, &media.UplinkLossRate, &media.UplinkEstimate
	}
	switch {
	case media.IsDownlinkOut:
		q.DownlinkThroughput, q.DownlinkLossRate = new(bwe.Bitrate(0)), new(1.0)
	case media.DownlinkPacketCount > 0:
		q.DownlinkThroughput, q.DownlinkLossRate = &media.DownlinkThroughput, &media.DownlinkLossRate
		q.DownlinkEstimate, q.RTTMillis = &media.DownlinkEstimate, &media.RTTMillis
	}
}

func (q *Quality) addFindings(media *forwarder.ParticipantStats) {
	addFinding := func(applies bool, format string, arguments ...any) {
		if applies {
			q.Findings = append(q.Findings, fmt.Sprintf(format, arguments...))
		}
	}
	addFinding(!q.IsMediaConnected, "No media path reaches the member. A firewall may block it, or the member joined without media.")
	addFinding(q.IsMediaConnected && media.IsOffline, "Nothing arrives from the member: its link is out, or its client has stopped.")
	addFinding(q.IsMediaConnected && media.IsDownlinkOut, "The downlink is out: the member sends, but acknowledges no packet.")
	addFinding(!q.IsAttached, "The member has no signalling connection.")
	if media.IsOffline || media.IsDownlinkOut {
		return
	}
	pausedCounts, limitedCounts := map[protocol.PauseReason]int{}, map[protocol.PauseReason]int{}
	for _, tile := range q.Tiles {
		pausedCounts[tile.Paused]++
		limitedCounts[tile.Limit]++
	}
	for _, reason := range slices.Sorted(maps.Keys(pausedCounts)) {
		addFinding(reason != "", "%d of %d tiles are paused: %s.", pausedCounts[reason], len(q.Tiles), pauseExplanations[reason])
	}
	addFinding(media.IsShedding, "The node is short of CPU, and lowers the frame rate or the size of the tiles.")
	for _, reason := range slices.Sorted(maps.Keys(limitedCounts)) {
		addFinding(reason != "", "%d of %d tiles play below the requested size: %s.", limitedCounts[reason], len(q.Tiles), limitExplanations[reason])
	}
	addFinding(media.IsUplinkLimited, "The uplink, estimated at %d kbps, limits the video that the member sends.", media.UplinkEstimate/bwe.Kbps)
	addFinding(media.DownlinkLossRate >= calls.NoticeableLossRate, "The downlink loses %.0f%% of packets, and their repair takes bitrate.", 100*media.DownlinkLossRate)
	addFinding(media.UplinkLossRate >= calls.NoticeableLossRate, "The uplink loses %.0f%% of packets, which degrades what the others get.", 100*media.UplinkLossRate)
	addFinding(q.RTTMillis != nil && media.RTTMillis >= calls.NoticeableRTTMillis, "The round trip takes %d ms.", media.RTTMillis)
	addFinding(q.IsMediaConnected && !q.IsProtected, "No standby is connected, so a node failure would need a rejoin.")
	addFinding(len(q.Findings) == 0, "Nothing limits this member's quality.")
}
