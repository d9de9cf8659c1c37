package detector

import (
	"iter"
	"maps"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// A client reports to its standbys in other regions twice: a gap after about 150 ms without a packet, and a silence after
// 300 ms. Packet loss and the stall of one owner cause gaps too, so those count only if the whole region has one.

const (
	// minGapReportCount keeps the lossy links of a few clients from moving a region that has just been cut off.
	minGapReportCount = 6
	// gapReportWindow is the owner's delay up to which gaps count. Later ones did not begin with the region's silence.
	gapReportWindow = 400 * time.Millisecond
)

// reportTimes holds the time of each client's latest report.
type reportTimes map[mediaplane.SessionKey]eventloop.Time

// RecordSilenceReport takes a report that a client of the owner has sent to this node.
func (w *OwnerWatch) RecordSilenceReport(report mediaplane.SilenceReported) {
	times := w.silenceTimes
	if report.IsGap {
		times = w.gapTimes
	}
	w.countRecentReports(times)
	times[report.Key] = w.cluster.Loop.Now()
}

// countRecentReports removes the reports from before the owner's present silence, and counts the others.
func (w *OwnerWatch) countRecentReports(times reportTimes) int {
	maps.DeleteFunc(times, func(_ mediaplane.SessionKey, reportTime eventloop.Time) bool { return !w.isRecent(reportTime) })
	return len(times)
}

func (w *OwnerWatch) countCheckableClients() (clientCount int) {
	for r := range w.replicas.IterateValues() {
		clientCount += r.clients.CountCheckableClients()
	}
	return clientCount
}

// HasNewRegionLoss reports whether the owner's region is silent, its clients have reported that too, and the loss is not
// recorded yet. The caller then passes the owner to Cluster.RecordSilentOwners. watches are all of this node's.
func (w *OwnerWatch) HasNewRegionLoss(watches iter.Seq[*OwnerWatch]) bool {
	if !w.peer.IsDown(InquiryDelay) || w.hasClientReport() || !w.cluster.IsRegionSilent(w.getRegion()) {
		return false
	}
	reportCount := w.countRecentReports(w.silenceTimes)
	return reportCount >= MinAffectedCount && 2*reportCount >= w.countCheckableClients() || w.hasRegionalGap(watches)
}

// hasRegionalGap reports whether half of the clients that this node backs in the owner's region have reported a gap,
// and whether that still holds without the clients of any one owner.
func (w *OwnerWatch) hasRegionalGap(watches iter.Seq[*OwnerWatch]) bool {
	if len(w.gapTimes) == 0 || w.peer.GetDelay() > gapReportWindow || !w.hasFallenSilentWithPeer() {
		return false
	}
	// An owner's surplus is the number of its clients that have reported, less that of the others.
	var totalCount, totalSurplus, maxSurplus int
	for watch := range watches {
		if watch.getRegion() == w.getRegion() {
			reportCount := watch.countRecentReports(watch.gapTimes)
			surplus := 2*reportCount - watch.countCheckableClients()
			totalCount, totalSurplus, maxSurplus = totalCount+reportCount, totalSurplus+surplus, max(maxSurplus, surplus)
		}
	}
	return totalCount >= minGapReportCount && totalSurplus >= maxSurplus
}

// hasSectionLostMedia reports whether half of a section's clients have reported silence, in one of only two regions.
// The other region is no majority, and its store may be electing a leader. One client suffices, since a
// partition would have cut that section off from the others anyway.
func (r *Replica) hasSectionLostMedia() bool {
	w, reportCount := r.watch, 0
	if !r.isSpanning || w.countRecentReports(w.silenceTimes) == 0 {
		return false
	}
	for key := range w.silenceTimes {
		if key.Room == r.key {
			reportCount++
		}
	}
	return reportCount > 0 && 2*reportCount >= r.clients.CountCheckableClients() &&
		len(registry.ListRegions(w.cluster.Registry.ListNodes())) == 2 && w.cluster.IsRegionSilent(w.getRegion())
}
