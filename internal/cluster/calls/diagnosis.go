package calls

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/protocol"
)

// Cause classifies what has limited a call most.
type Cause string

// The causes.
const (
	CauseNone    Cause = "none"
	CauseUnknown Cause = "unknown"
	// CauseDownlink, CauseUplink, CauseOutage and CauseDistance concern the member's own link.
	CauseDownlink Cause = "downlink"
	CauseUplink   Cause = "uplink"
	CauseOutage   Cause = "outage"
	CauseDistance Cause = "distance"
	CauseDevice   Cause = "device"
	// CauseSender concerns the link or device of another member.
	CauseSender   Cause = "sender"
	CauseFailover Cause = "server-failure"
	CauseOverload Cause = "server-overload"
)

// Causes lists every Cause.
var Causes = [...]Cause{
	CauseNone, CauseUnknown, CauseDownlink, CauseUplink, CauseOutage, CauseDistance, CauseDevice, CauseSender, CauseFailover, CauseOverload,
}

// Beyond these, a person notices the link.
const (
	NoticeableLossRate  = 0.02
	NoticeableRTTMillis = 250
)

const (
	// Frozen video is a finding from minFrozenShare of the tile time, and from minFrozenTime.
	minFrozenShare                = 0.01
	minFrozenTime  quality.Millis = 1000
	// Lower quality is a finding from minLimitedShare of the call and from minLimitedTime, which exceeds an estimator's start.
	minLimitedShare                = 0.25
	minLimitedTime  quality.Millis = 5000
	// minPlaybackLoss of a client's video or audio is a finding. A browser has short gaps on any link.
	minPlaybackLoss = 0.05
	// minLostSilence at the end of a call exceeds the time from a client's last packet until its leave.
	minLostSilence quality.Millis = 3000
	// The severity of a finding is the share of the call that it has interrupted. These weights rank those that interrupt nothing.
	limitWeight, reductionWeight, lossWeight, distanceSeverity = 0.02, 0.015, 0.2, 0.005
	// A closed laptop ends a call as a failed network does, so vanishedSeverity is below that of any measured fault of a link.
	vanishedSeverity = 0.003
	// Video that senders have reduced is a finding from minReducedShare of the tile time. One coarse tile is enough.
	minReducedShare = 0.5
)

type finding struct {
	cause    Cause
	severity float64
	text     string
}

// diagnosis collects the findings of one call.
type diagnosis struct {
	call     *Call
	summary  *Summary
	totals   *quality.Sample
	findings []finding
}

func (d *diagnosis) addFinding(applies bool, cause Cause, severity float64, format string, arguments ...any) {
	if applies {
		d.findings = append(d.findings, finding{cause, severity, fmt.Sprintf(format, arguments...)})
	}
}

func (c *Call) diagnose(summary *Summary, totals *quality.Sample) (cause Cause, texts []string) {
	d := &diagnosis{call: c, summary: summary, totals: totals}
	switch {
	case c.IsSignallingOnly:
		return CauseUnknown, []string{"The member joined without media."}
	case summary.MeasuredMillis == 0:
		return CauseUnknown, []string{"No media was measured: the call was very short, or no media path reached the member, as behind a firewall."}
	}
	d.addOutage()
	d.addServers()
	d.addFrozenVideo()
	d.addReducedVideo()
	d.addLink(CauseDownlink, &totals.Downlink, summary.Downlink, "so it received smaller video")
	d.addLink(CauseUplink, &totals.Uplink, summary.Uplink, "so the others received smaller or frozen video")
	rtt := getOrZero(summary.RTTMillis)
	d.addFinding(rtt >= NoticeableRTTMillis, CauseDistance, distanceSeverity, "The round trip between the member and the server took %d ms.", rtt)
	d.addPlayback()
	d.addFinding(c.Record.SilentTime >= minLostSilence || c.Reason == protocol.LeaveTimeout, CauseOutage, vanishedSeverity,
		"The member stopped answering and did not return: its network went down, or its application or device stopped.")
	d.addFinding(len(d.findings) == 0, CauseNone, 0, "Nothing noticeably limited the call.")
	slices.SortStableFunc(d.findings, func(left, right finding) int { return cmp.Compare(right.severity, left.severity) })
	for _, found := range d.findings {
		texts = append(texts, found.text)
	}
	return d.findings[0].cause, texts
}

// getCallShare returns the share of the measured time that duration has.
func (d *diagnosis) getCallShare(duration quality.Millis) float64 {
	return getOrZero(computeShare(duration, d.totals.GetMeasuredTime()))
}

// getFrozenShare returns the share of the tile time that duration has, or 0 if that is not noticeable.
func (d *diagnosis) getFrozenShare(duration quality.Millis) float64 {
	if share := getOrZero(computeShare(duration, d.totals.TileTime)); share >= minFrozenShare && duration >= minFrozenTime {
		return share
	}
	return 0
}

func (d *diagnosis) addOutage() {
	outageTime := d.totals.OutageTime
	d.addFinding(outageTime > 0, CauseOutage, d.getCallShare(outageTime),
		"The network between the member and the server was down for about %.0f s.", float64(outageTime)/1000)
}

func (d *diagnosis) addServers() {
	servers, totals := &d.call.Record.Servers, d.totals
	severity := max(d.getFrozenShare(totals.CauseTimes[quality.CauseFailover]), d.getCallShare(servers.GapTime))
	isGapMeasured := d.summary.FailoverGapMillis != nil
	d.addFinding(!isGapMeasured, CauseFailover, severity, "Server %s failed, and the length of the interruption was not measured.", servers.FailedNode)
	d.addFinding(isGapMeasured && servers.TakeoverCount == 1, CauseFailover, severity,
		"Server %s failed, and another took the call over after %.1f s.", servers.FailedNode, float64(servers.GapTime)/1000)
	d.addFinding(isGapMeasured && servers.TakeoverCount > 1, CauseFailover, severity,
		"%d servers failed, the last being %s, and the takeovers took %.1f s in total.", servers.TakeoverCount, servers.FailedNode, float64(servers.GapTime)/1000)
	frozenShare, sheddingShare := d.getFrozenShare(totals.CauseTimes[quality.CauseOverload]), d.getCallShare(totals.SheddingTime)
	d.addFinding(frozenShare > 0 || isLimitNoticeable(totals.SheddingTime, sheddingShare), CauseOverload, frozenShare+limitWeight*sheddingShare,
		"Server %s lacked CPU or bandwidth. It reduced the video for %.0f%% of the call, and %.0f%% of the video was frozen or paused.",
		servers.OverloadedNode, 100*sheddingShare, 100*frozenShare)
}

func isLimitNoticeable(duration quality.Millis, share float64) bool {
	return duration >= minLimitedTime && share >= minLimitedShare
}

func (d *diagnosis) addFrozenVideo() {
	times := d.totals.CauseTimes
	// An outage freezes every tile, and has its own finding. Its first and last second may lie outside OutageTime.
	if outageTime := d.totals.OutageTime; outageTime > 0 {
		times[quality.CauseDownlink] -= (outageTime + 2*quality.ToMillis(quality.LinkInterval)) * d.totals.TileTime / d.totals.GetMeasuredTime()
	}
	addFrozen := func(cause Cause, duration quality.Millis, explanation string) {
		share := d.getFrozenShare(duration)
		d.addFinding(share > 0, cause, share, "%.0f%% of the video was frozen or paused, %s.", 100*share, explanation)
	}
	addFrozen(CauseDownlink, times[quality.CauseDownlink], "because the member's downlink was too slow or unsteady")
	addFrozen(CauseSender, times[quality.CauseSender], "because "+d.describeSender())
	addFrozen(CauseDevice, times[quality.CauseClient], "because the member's application lacked a video slot or the codec")
}

func (d *diagnosis) addReducedVideo() {
	totals := d.totals
	share, sender := getOrZero(computeShare(totals.ReducedTime, totals.TileTime)), "other members"
	switch {
	case !d.isSenderProven(totals.ReducedTime):
	case d.call.Record.SenderIdentity == "":
		sender = fmt.Sprintf("member %d", totals.Sender.MemberID)
	default:
		sender = strconv.Quote(d.call.Record.SenderIdentity)
	}
	coarseShare := d.getCallShare(totals.CoarseTime)
	isNoticeable := share >= minReducedShare && totals.ReducedTime >= minLimitedTime || isLimitNoticeable(totals.CoarseTime, coarseShare)
	d.addFinding(isNoticeable, CauseSender, reductionWeight*max(share, coarseShare),
		"%.0f%% of the video was smaller than requested, because the uplink of %s was too slow.", 100*share, sender)
}

// isSenderProven reports whether the vote's member has caused a majority of part, even if it has caused all the rest of the senders' time.
func (d *diagnosis) isSenderProven(part quality.Millis) bool {
	rest := d.totals.CauseTimes[quality.CauseSender] + d.totals.ReducedTime - part
	return 2*(d.totals.Sender.Lead-rest) > part
}

// describeSender explains the frozen video that is due to senders.
func (d *diagnosis) describeSender() string {
	vote := d.totals.Sender
	switch {
	case !d.isSenderProven(d.totals.CauseTimes[quality.CauseSender]):
		return "the video of other members reached the server late or not at all"
	case d.call.Record.SenderIdentity == "":
		return fmt.Sprintf("the link, device or server of member %d delivered its video late or not at all", vote.MemberID)
	default:
		return fmt.Sprintf("the link or device of %q delivered its video late or not at all", d.call.Record.SenderIdentity)
	}
}

// addLink takes the direction that cause names.
func (d *diagnosis) addLink(cause Cause, link *quality.LinkSample, summary LinkSummary, effect string) {
	lossRate, limitedShare := getOrZero(summary.LossRate), d.getCallShare(link.LimitedTime)
	d.addFinding(isLimitNoticeable(link.LimitedTime, limitedShare), cause, limitWeight*limitedShare,
		"The member's %s carried only about %d kbps for %.0f%% of the call, %s.", cause, link.LimitedBits/max(int64(link.LimitedTime), 1), 100*limitedShare, effect)
	d.addFinding(lossRate >= NoticeableLossRate, cause, lossWeight*lossRate, "The member's %s lost %.0f%% of the packets.", cause, 100*lossRate)
}

// addPlayback adds what no link or server explains. A client's report is never evidence against another member or a server.
func (d *diagnosis) addPlayback() {
	client := getOrZero(d.summary.Client)
	limitedShare := getOrZero(client.CPULimited)
	d.addFinding(limitedShare >= minLimitedShare, CauseDevice, limitWeight*limitedShare,
		"The member's device reported that it lacked the CPU to send full video for %.0f%% of the call.", 100*limitedShare)
	stall, audioLoss := getOrZero(client.VideoStall), getOrZero(client.AudioLoss)
	d.addFinding(len(d.findings) == 0 && max(stall, audioLoss) >= minPlaybackLoss, CauseUnknown, 0,
		"The member's device reported %.0f%% frozen video and %.0f%% lost audio, while the server saw no fault on its link. "+
			"That device or a sender may be the cause.", 100*stall, 100*audioLoss)
	stall = getOrZero(d.summary.VideoStall)
	d.addFinding(len(d.findings) == 0 && stall >= minPlaybackLoss && d.totals.StalledTime >= minLimitedTime, CauseUnknown, 0,
		"%.0f%% of the video was frozen, and the server saw no fault on any link.", 100*stall)
}
