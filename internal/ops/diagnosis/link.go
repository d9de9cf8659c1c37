// Package diagnosis says in plain words how a member's link limits a call.
package diagnosis

import (
	"fmt"

	"github.com/curvato/steadycall/internal/media/bwe"
)

// Beyond these, a person notices the link.
const (
	noticeableLossRate  = 0.02
	noticeableRTTMillis = 250
	// MinVideoBitrate carries 180p with audio, headers and repair. minMediumVideoUplink carries 360p too.
	MinVideoBitrate      = 300 * bwe.Kbps
	minMediumVideoUplink = 850 * bwe.Kbps
)

// Link holds the measurements of a member's link. A figure that is 0 yields no finding.
type Link struct {
	// UplinkEstimate is the uplink's capacity, not the bitrate in use.
	UplinkEstimate bwe.Bitrate
	// The loss rates are fractions of 1.
	UplinkLossRate, DownlinkLossRate float64
	RTTMillis                        int64
}

// Findings is a list of sentences, most serious first.
type Findings []string

// AddIf appends a sentence if it applies.
func (f *Findings) AddIf(applies bool, format string, arguments ...any) {
	if applies {
		*f = append(*f, fmt.Sprintf(format, arguments...))
	}
}

// ListFindings returns what a person would notice of the link.
func (l Link) ListFindings() (findings Findings) {
	effect := "the others get small or blurred video"
	if l.UplinkEstimate < MinVideoBitrate {
		effect = "the member's video freezes or pauses for the others"
	}
	findings.AddIf(l.UplinkEstimate > 0 && l.UplinkEstimate < minMediumVideoUplink,
		"The uplink carries only about %d kbps, so %s.", l.UplinkEstimate/bwe.Kbps, effect)
	findings.AddIf(l.DownlinkLossRate >= noticeableLossRate,
		"The downlink loses %.0f%% of packets, and their repair takes bitrate.", 100*l.DownlinkLossRate)
	findings.AddIf(l.UplinkLossRate >= noticeableLossRate,
		"The uplink loses %.0f%% of packets, which degrades what the others get.", 100*l.UplinkLossRate)
	findings.AddIf(l.RTTMillis >= noticeableRTTMillis, "The round trip takes %d ms.", l.RTTMillis)
	return findings
}
