package detector_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

func TestGapReportsShowTheLossOfARegion(t *testing.T) {
	const early, late = 150 * time.Millisecond, 600 * time.Millisecond
	for name, test := range map[string]struct {
		// Each of two owners has clientCount clients, of which reportCounts send a report after reportDelay.
		clientCount        int
		reportCounts       [2]int
		reportDelay        time.Duration
		isSecondOwnerUp    bool
		isTakeoverExpected bool
	}{
		"half of each owner's clients":       {clientCount: 6, reportCounts: [2]int{3, 3}, reportDelay: early, isTakeoverExpected: true},
		"under half":                         {clientCount: 7, reportCounts: [2]int{3, 3}, reportDelay: early},
		"too few clients":                    {clientCount: 3, reportCounts: [2]int{3, 2}, reportDelay: early},
		"all clients of one owner":           {clientCount: 10, reportCounts: [2]int{10, 2}, reportDelay: early},
		"long after the region fell silent":  {clientCount: 6, reportCounts: [2]int{6, 6}, reportDelay: late},
		"a node of the region still answers": {clientCount: 6, reportCounts: [2]int{6, 6}, reportDelay: early, isSecondOwnerUp: true},
	} {
		// No witness answers.
		f := newFixture(outage{isRemote: true, isRegionSilent: !test.isSecondOwnerUp, isSecond: true, clientCount: test.clientCount})
		second := detector.NewOwnerWatch(f.cluster, f.cluster.Monitor.GetPeer("other"), detector.Probes{})
		second.AddReplica(detector.NewReplica(mediaplane.RoomKey{Name: "second-room"}, f), roster.Grant{Address: "other"})
		watches := []*detector.OwnerWatch{f.watch, second}
		f.loop.RunFor(510 * time.Millisecond)
		failureTime := f.loop.Now()
		f.isOwnerDown = true
		f.loop.RunFor(test.reportDelay)
		for ownerIndex, watch := range watches {
			for index := range test.reportCounts[ownerIndex] {
				watch.RecordSilenceReport(mediaplane.SilenceReported{Key: mediaplane.SessionKey{MemberID: protocol.MemberID(index)}, IsGap: true})
			}
		}
		for range 100 {
			if f.cluster.RecordInput(); f.watch.HasNewRegionLoss(slices.Values(watches)) {
				f.cluster.RecordSilentOwners([]string{"owner"})
			}
			f.loop.RunFor(10 * time.Millisecond)
		}
		if isTakenOver := f.verdict == detector.TakeOver; isTakenOver != test.isTakeoverExpected {
			t.Errorf("%s: expected takeover %t, actual verdict %d", name, test.isTakeoverExpected, f.verdict)
		} else if delay := f.verdictTime.Sub(failureTime); isTakenOver && (delay < detector.SuspicionTimeout || delay > 300*time.Millisecond) {
			t.Errorf("%s: expected the takeover after 200 to 300 ms, actual %v", name, delay)
		}
	}
}
