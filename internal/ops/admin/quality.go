package admin

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/ops/diagnosis"
	"github.com/curvato/steadycall/protocol"
)

// Quality is the reply to GET quality.
type Quality struct {
	// Findings say in words what limits the member's call, most serious first.
	Findings         []string `json:"findings"`
	IsAttached       bool     `json:"attached"`
	IsMediaConnected bool     `json:"mediaConnected"`
	IsProtected      bool     `json:"protected"`
	// Bitrates are estimated capacities in bits per second, or 0 if unknown. Loss rates are fractions of 1.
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

func describeQuality(stats wire.MemberStats) Quality {
	media := stats.Media
	if stats.IsVideoOff {
		media.UplinkBitrate = 0
	}
	quality := Quality{
		IsAttached: stats.IsAttached, IsMediaConnected: stats.IsMediaConnected, IsProtected: stats.IsProtected,
		DownlinkEstimate: media.DownlinkEstimate, DownlinkLossRate: media.DownlinkLossRate,
		UplinkBitrate: media.UplinkBitrate, UplinkLossRate: media.UplinkLossRate,
		RTTMillis: media.RTTMillis, Tiles: []Tile{},
	}
	var findings diagnosis.Findings
	pausedCounts, reducedCount := map[protocol.PauseReason]int{}, 0
	for _, tile := range media.Tiles {
		quality.Tiles = append(quality.Tiles, Tile{tile.TileState, tile.RequestedHeight, tile.ForwardedHeight})
		if tile.Paused != "" {
			pausedCounts[tile.Paused]++
		} else if tile.ForwardedHeight < tile.RequestedHeight {
			reducedCount++
		}
	}
	findings.AddIf(!stats.IsMediaConnected,
		"No media path reaches the member. A firewall may block it, or the member joined without media.")
	findings.AddIf(!stats.IsAttached, "The member has no signalling connection.")
	for _, reason := range slices.Sorted(maps.Keys(pausedCounts)) {
		findings.AddIf(true, "%d of %d tiles are paused: %s.",
			pausedCounts[reason], len(media.Tiles), diagnosis.ExplainPause(reason))
	}
	findings.AddIf(media.IsShedding, "The node is short of CPU, and lowers the frame rate or the size of the tiles.")
	findings.AddIf(reducedCount > 0 && !media.IsShedding,
		"%d of %d tiles play below the requested size: "+
			"the downlink carries about %d kbps, or the senders offer no larger layer.",
		reducedCount, len(media.Tiles), media.DownlinkEstimate/bwe.Kbps)
	findings = append(findings, diagnosis.Link{
		UplinkEstimate: media.UplinkBitrate, UplinkLossRate: media.UplinkLossRate,
		DownlinkLossRate: media.DownlinkLossRate, RTTMillis: media.RTTMillis,
	}.ListFindings()...)
	findings.AddIf(stats.IsMediaConnected && !stats.IsProtected,
		"No standby is connected, so a node failure would need a rejoin.")
	findings.AddIf(len(findings) == 0, "The node sees nothing that limits this member's quality.")
	quality.Findings = findings
	return quality
}
