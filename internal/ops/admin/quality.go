package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

// Beyond these, a person notices the link.
const (
	noticeableLossRate  = 0.02
	noticeableRTTMillis = 250
	// An uplink under noticeableUplinkBitrate cannot carry a camera's top layer beside the lower ones.
	noticeableUplinkBitrate = 1800 * bwe.Kbps
)

// Quality is the reply to GET quality.
type Quality struct {
	// Findings say in words what limits the member's call, most serious first.
	Findings         []string `json:"findings"`
	IsAttached       bool     `json:"attached"`
	IsMediaConnected bool     `json:"mediaConnected"`
	IsProtected      bool     `json:"protected"`
	// Bitrates are in bits per second, and loss rates are fractions of 1.
	DownlinkEstimate bwe.Bitrate `json:"downlinkEstimate"`
	DownlinkLossRate float64     `json:"downlinkLossRate"`
	UplinkBitrate    bwe.Bitrate `json:"uplinkBitrate"`
	UplinkLossRate   float64     `json:"uplinkLossRate"`
	RTTMillis        int64       `json:"rttMs"`
	Tiles            []Tile      `json:"tiles"`
}

// Tile is one video that the member has subscribed to.
type Tile struct {
	protocol.TileState
	RequestedHeight int `json:"requestedHeight"`
	ForwardedHeight int `json:"forwardedHeight"`
}

var pauseExplanations = map[protocol.PauseReason]string{
	protocol.PauseDownlink: "the downlink is too slow",
	protocol.PauseSender:   "their senders deliver no video",
	protocol.PauseNoSlot:   "the member has no free video slot",
	protocol.PauseCodec:    "the member cannot decode their codec",
	protocol.PauseOverload: "the node is out of CPU or egress",
}

func describeQuality(stats wire.MemberStats) Quality {
	media := stats.Media
	quality := Quality{
		IsAttached: stats.IsAttached, IsMediaConnected: stats.IsMediaConnected, IsProtected: stats.IsProtected,
		DownlinkEstimate: media.DownlinkEstimate, DownlinkLossRate: media.DownlinkLossRate,
		UplinkBitrate: media.UplinkBitrate, UplinkLossRate: media.UplinkLossRate,
		RTTMillis: media.RTTMillis, Tiles: []Tile{},
	}
	addFinding := func(applies bool, format string, arguments ...any) {
		if applies {
			quality.Findings = append(quality.Findings, fmt.Sprintf(format, arguments...))
		}
	}
	pausedCounts, reducedCount := map[protocol.PauseReason]int{}, 0
	for _, tile := range media.Tiles {
		quality.Tiles = append(quality.Tiles, Tile{tile.TileState, tile.RequestedHeight, tile.ForwardedHeight})
		if tile.Paused != "" {
			pausedCounts[tile.Paused]++
		} else if tile.ForwardedHeight < tile.RequestedHeight {
			reducedCount++
		}
	}
	addFinding(!stats.IsMediaConnected, "No media path reaches the member. A firewall may block it, or the member joined without media.")
	addFinding(!stats.IsAttached, "The member has no signalling connection.")
	for _, reason := range slices.Sorted(maps.Keys(pausedCounts)) {
		addFinding(true, "%d of %d tiles are paused: %s.", pausedCounts[reason], len(media.Tiles), cmp.Or(pauseExplanations[reason], string(reason)))
	}
	addFinding(media.IsShedding, "The node is short of CPU, and lowers the frame rate or the size of the tiles.")
	addFinding(reducedCount > 0 && !media.IsShedding, "%d of %d tiles play below the requested size: the downlink carries about %d kbps, or the senders offer no larger layer.",
		reducedCount, len(media.Tiles), media.DownlinkEstimate/bwe.Kbps)
	addFinding(stats.IsMediaConnected && media.UplinkBitrate > 0 && media.UplinkBitrate < noticeableUplinkBitrate,
		"The uplink carries about %d kbps, which limits the video that the member can send.", media.UplinkBitrate/bwe.Kbps)
	addFinding(media.DownlinkLossRate >= noticeableLossRate, "The downlink loses %.0f%% of packets, and their repair takes bitrate.", 100*media.DownlinkLossRate)
	addFinding(media.UplinkLossRate >= noticeableLossRate, "The uplink loses %.0f%% of packets, which degrades what the others get.", 100*media.UplinkLossRate)
	addFinding(media.RTTMillis >= noticeableRTTMillis, "The round trip takes %d ms.", media.RTTMillis)
	addFinding(stats.IsMediaConnected && !stats.IsProtected, "No standby is connected, so a node failure would need a rejoin.")
	addFinding(len(quality.Findings) == 0, "Nothing limits this member's quality.")
	return quality
}
