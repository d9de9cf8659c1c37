package quality

import (
	"cmp"
	"math"
	"slices"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/ops/diagnosis"
	"github.com/curvato/steadycall/protocol"
)

// noticeableShare is the part of a call that an impairment must cover to be named as its cause.
const noticeableShare = 0.02

// getShare returns nil if total is 0.
func getShare[Part, Total int64 | uint64 | float64](part Part, total Total) *float64 {
	if total == 0 {
		return nil
	}
	return new(math.Round(1e4*min(float64(part)/float64(total), 1)) / 1e4)
}

// getMean returns nil if count is 0.
func getMean(sum, count int64) *int64 {
	if count == 0 {
		return nil
	}
	return new(sum / count)
}

func getOrZero[T any](value *T) T { return *cmp.Or(value, new(T)) }

// SummarizeRecord returns the figures of a call and its main cause.
func SummarizeRecord(record *Record) *protocol.CallQuality {
	samples := &record.Samples
	summarizeLink := func(link LinkSamples) protocol.LinkQuality {
		return protocol.LinkQuality{
			Bitrate:  getMean(8000*link.ByteCount, samples.Duration.Milliseconds()),
			Estimate: getMean(int64(link.EstimateSum), link.EstimateCount),
			LossRate: getShare(link.LossRateSum, samples.Count),
		}
	}
	summary := &protocol.CallQuality{
		DurationMillis: record.Duration.Milliseconds(), IsPartial: !record.IsComplete,
		VideoStall:  getShare(samples.StalledCount, samples.TileCount-samples.PausedCount),
		PausedShare: getShare(samples.PausedCount, samples.TileCount),
		Downlink:    summarizeLink(samples.Downlink), Uplink: summarizeLink(samples.Uplink),
		RTTMillis:     getMean(samples.RTTMillisSum, samples.Count),
		TakeoverCount: record.TakeoverCount, MoveCount: record.MoveCount, RejoinCount: record.RejoinCount,
		FailoverGapMillis: record.FailoverGap.Milliseconds(),
	}
	if record.JoinDuration != 0 {
		summary.JoinMillis = new(record.JoinDuration.Milliseconds())
	}
	if client := record.Client; client != nil {
		summary.Client = &protocol.ClientSummary{
			ClientQuality: *client,
			VideoStall:    getShare(client.StalledMillis, client.VideoMillis),
			AudioLoss:     getShare(client.ConcealedMillis, client.AudioMillis),
		}
	}
	summary.Cause = describeCause(summary, record)
	return summary
}

// impairment is something that degraded a share of a call. format takes that share as a percentage.
type impairment struct {
	share  *float64
	format string
}

func findLargestImpairment(summary *protocol.CallQuality, record *Record) impairment {
	samples := &record.Samples
	impairments := []impairment{
		{getShare(summary.FailoverGapMillis, summary.DurationMillis), "Server failures interrupted %.0f%% of the call."},
		{
			getShare(getOrZero(summary.Client).CPULimitedMillis, summary.DurationMillis),
			"The member's device lacked the CPU to send full video for %.0f%% of the call.",
		},
		{
			getShare(record.OutageCount, record.OutageCount+samples.Count),
			"The member's network connection was down for %.0f%% of the call.",
		},
		{
			getShare(samples.Uplink.SlowCount, samples.Count),
			"The member's uplink was too slow for video for %.0f%% of the call.",
		},
	}
	for index, reason := range tileCauses {
		impairments = append(impairments, impairment{
			getShare(samples.CauseCounts[index], samples.TileCount),
			"The member's tiles were paused or frozen for %.0f%% of the time: " + diagnosis.ExplainPause(reason) + ".",
		})
	}
	return slices.MaxFunc(impairments, func(left, right impairment) int {
		return cmp.Compare(getOrZero(left.share), getOrZero(right.share))
	})
}

func describeCause(summary *protocol.CallQuality, record *Record) string {
	var findings diagnosis.Findings
	findings.AddIf(record.Samples.Count == 0,
		"No media was measured. The call was very short or had no media, or a firewall blocked it.")
	largest := findLargestImpairment(summary, record)
	findings.AddIf(getOrZero(largest.share) >= noticeableShare, largest.format, 100*getOrZero(largest.share))
	findings = append(findings, diagnosis.Link{
		UplinkEstimate: bwe.Bitrate(getOrZero(summary.Uplink.Estimate)), RTTMillis: getOrZero(summary.RTTMillis),
		UplinkLossRate: getOrZero(summary.Uplink.LossRate), DownlinkLossRate: getOrZero(summary.Downlink.LossRate),
	}.ListFindings()...)
	client := getOrZero(summary.Client)
	hasGaps := max(getOrZero(client.VideoStall), getOrZero(client.AudioLoss)) >= noticeableShare
	findings.AddIf(hasGaps && summary.TakeoverCount > 0, "Playback had gaps, and a server failed during the call.")
	findings.AddIf(hasGaps,
		"Playback had gaps although the member's link was good. The member's device or a sender's link may be the cause.")
	findings.AddIf(true, "Nothing noticeably limited the call.")
	return findings[0]
}
