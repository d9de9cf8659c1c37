package detector

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// findFault returns when a Comparison first blames the owner of clientCount clients, or never.
// getShares returns the probabilities of a late check at the owner and at the standby.
func findFault(
	clientCount int, limit time.Duration, getShares func(time.Duration) (own, standby float64),
) time.Duration {
	return findFaultWithDelays(clientCount, limit, 0, getShares)
}

// findFaultWithDelays is findFault for an owner at which delayedShare of the checks are late without any loss.
func findFaultWithDelays(
	clientCount int, limit time.Duration, delayedShare float64, getShares func(time.Duration) (own, standby float64),
) time.Duration {
	const roundInterval = 200 * millisecond
	random := rand.New(rand.NewPCG(uint64(clientCount), 1))
	drawChecks := func(lateShare float64) (checks wire.CheckCounts) {
		for range clientCount {
			checks.Add(wire.CheckCounts{TotalCount: 1, LateCount: int(random.Float64() + lateShare)})
		}
		return checks
	}
	var comparison Comparison
	var media LossReports
	var report wire.CheckCounts
	for elapsed := roundInterval; elapsed < limit; elapsed += roundInterval {
		now := startTime.Add(elapsed)
		ownShare, standbyShare := getShares(elapsed)
		media.TotalCount, media.ShareSum = media.TotalCount+1, media.ShareSum+ownShare-delayedShare
		comparison.HandleMediaLoss(now, media)
		// The standby's report is one round behind.
		comparison.HandleOwnChecks(now, "room", drawChecks(ownShare))
		comparison.HandleStandbyChecks(now, "room", report)
		report = drawChecks(standbyShare)
		isFaulty := comparison.AdvanceComparison(now, clientCount)
		if isFaulty {
			return elapsed
		}
	}
	return never
}

func TestComparisonFindsLossAtTheOwner(t *testing.T) {
	const faultTime = time.Minute
	for _, test := range []struct {
		clientCount             int
		clientShare, addedShare float64
		limit                   time.Duration
	}{
		{64, 0.04, 0.25, 3 * time.Second}, {64, 0.25, 0.2, 5 * time.Second},
		{64, 0.04, 0.12, 10 * time.Second}, {8, 0.04, 0.25, time.Minute},
	} {
		actual := findFault(test.clientCount, faultTime+test.limit, func(elapsed time.Duration) (own, standby float64) {
			if elapsed < faultTime {
				return test.clientShare, test.clientShare
			}
			return test.clientShare + test.addedShare, test.clientShare
		})
		if actual < faultTime {
			t.Errorf("%+v: verdict at %s, expected one within the limit after %s", test, actual, faultTime)
		}
	}
}

func TestComparisonNeverBlamesTheOwnerForItsClients(t *testing.T) {
	for name, getShare := range map[string]func(time.Duration) float64{
		"a few weak links": func(time.Duration) float64 { return 0.05 },
		"only weak links":  func(time.Duration) float64 { return 0.3 },
		"common bursts": func(elapsed time.Duration) float64 {
			return 0.9 * float64(elapsed%(7400*millisecond)/(7*time.Second))
		},
		"common collapses": func(elapsed time.Duration) float64 { return 0.8 * float64(elapsed/(5*time.Second)%2) },
	} {
		for _, clientCount := range []int{2, 16, 64, 300} {
			getShares := func(elapsed time.Duration) (own, standby float64) { return getShare(elapsed), getShare(elapsed) }
			if actual := findFault(clientCount, time.Hour, getShares); actual != never {
				t.Errorf("%s, %d clients: verdict at %s, expected none", name, clientCount, actual)
			}
		}
	}
}

func TestQuarantineDoublesAtARelapseAndOutlastsTheLoss(t *testing.T) {
	var quarantine Quarantine
	now, peers := startTime, make([]PeerHealth, 2)
	measurePeriod := func(lossDuration time.Duration) (period time.Duration) {
		quarantine.ReportFault(now, wire.CausePacketLoss)
		for quarantine.UpdateState(now, peers); quarantine.GetCause() != ""; quarantine.UpdateState(now, peers) {
			now, period = now.Add(time.Second), period+time.Second
			if period <= lossDuration {
				peers[0].LateTime, peers[1].LateTime = now, now
			}
		}
		return period
	}
	actual := []time.Duration{measurePeriod(0), measurePeriod(0)}
	now = now.Add(maxFaultPeriod)
	actual = append(actual, measurePeriod(90*time.Second))
	if expected := []time.Duration{time.Minute, 2 * time.Minute, 110 * time.Second}; !slices.Equal(actual, expected) {
		t.Errorf("periods: expected %v, actual %v", expected, actual)
	}
}

func TestAtMostAThirdOfTheNodesStayInQuarantine(t *testing.T) {
	for nodeCount, expected := range map[int]int{1: 0, 2: 1, 5: 1, 9: 3} {
		nodes := make([]Quarantine, nodeCount)
		for range 4 {
			previous := slices.Clone(nodes)
			for index := range nodes {
				var peers []PeerHealth
				for other := range previous {
					peers = append(peers, PeerHealth{IsQuarantined: previous[other].GetCause() != "", HasPrecedence: other < index})
				}
				nodes[index].ReportFault(startTime, wire.CausePacketLoss)
				nodes[index].UpdateState(startTime, slices.Delete(peers, index, index+1))
			}
		}
		quarantined := slices.DeleteFunc(nodes, func(node Quarantine) bool { return node.GetCause() == "" })
		if len(quarantined) != expected {
			t.Errorf("%d of %d faulty nodes are in quarantine, expected %d", len(quarantined), nodeCount, expected)
		}
	}
}

func TestOneClientThatReachesOnlyAStandbyIsNoFaultOfAWorkingOwner(t *testing.T) {
	var reachability Reachability
	checkVerdict := func(situation string, expected bool) {
		t.Helper()
		if actual := reachability.TakeVerdict(startTime.Add(connectionGrace)); actual != expected {
			t.Errorf("%s: expected %t, actual %t", situation, expected, actual)
		}
	}
	reachability.HandleFailure(startTime, "first", false)
	reachability.HandleFailure(startTime, "first", false)
	checkVerdict("one client", false)
	reachability.HandleConnection()
	reachability.HandleFailure(startTime, "second", false)
	checkVerdict("another client has connected meanwhile", false)
	reachability.HandleFailure(startTime, "third", false)
	checkVerdict("two clients in a row", true)
	reachability.HandleFailure(startTime, "first", true)
	checkVerdict("the owner hears nobody", true)
}

func TestOnlyLastingStallsOfOneNodeLeadToQuarantine(t *testing.T) {
	for name, test := range map[string]struct {
		stallCount       int
		arePeersStalling bool
		expected         wire.QuarantineCause
	}{
		"two pauses": {2, false, ""}, "all nodes are starved": {50, true, ""},
		"one is starved": {50, false, wire.CauseStalls},
	} {
		var quarantine Quarantine
		for index := range test.stallCount {
			quarantine.CheckStalls(startTime, time.Second+time.Duration(index))
			quarantine.UpdateState(startTime, slices.Repeat([]PeerHealth{{IsStalling: test.arePeersStalling}}, 4))
		}
		quarantine.CheckStalls(startTime, 0)
		quarantine.UpdateState(startTime, make([]PeerHealth, 4))
		if actual := quarantine.GetCause(); actual != test.expected {
			t.Errorf("%s: cause %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestComparisonIgnoresOneClientWithAWorsePathToTheOwner(t *testing.T) {
	getShares := func(time.Duration) (own, standby float64) { return 0.12, 0.01 }
	if actual := findFault(4, 10*time.Minute, getShares); actual != never {
		t.Errorf("verdict at %s, expected none", actual)
	}
}

func TestComparisonIgnoresAQueueThatDelaysOnlyTheOwnersFlows(t *testing.T) {
	getShares := func(time.Duration) (own, standby float64) { return 0.64, 0.04 }
	if actual := findFaultWithDelays(64, 10*time.Minute, 0.6, getShares); actual != never {
		t.Errorf("verdict at %s, expected none", actual)
	}
}

func TestQuarantineNeitherStartsOnAnOldFindingNorYieldsToALaterOne(t *testing.T) {
	var waiting, active Quarantine
	healthy, impaired := make([]PeerHealth, 2), []PeerHealth{{IsQuarantined: true, HasPrecedence: true}, {}}
	waiting.ReportFault(startTime, wire.CausePacketLoss)
	waiting.UpdateState(startTime, impaired)
	active.ReportFault(startTime, wire.CausePacketLoss)
	active.UpdateState(startTime, healthy)
	later := startTime.Add(10 * time.Second)
	waiting.UpdateState(later, healthy)
	active.UpdateState(later, impaired)
	if waiting.GetCause() != "" || !waiting.HasFault(later) || active.GetCause() == "" {
		t.Errorf("expected a fault in both and only the second in quarantine, actual %+v and %+v", waiting, active)
	}
}

func TestBurstsOfSeveralComparisonsFavorTheStandbysOnlyIfTheyAreSpared(t *testing.T) {
	for standbyLateCount, expected := range map[int]bool{0: true, 12: false} {
		var comparison Comparison
		now := startTime
		for range 3 {
			comparison.StartComparison(now)
			comparison.HandleStandbyChecks(now, "room", wire.CheckCounts{TotalCount: 60, LateCount: standbyLateCount})
			comparison.HandleOwnChecks(now, "room", wire.CheckCounts{TotalCount: 60, LateCount: 2})
			now = now.Add(time.Second)
			comparison.AdvanceComparison(now, 20)
		}
		actual := comparison.AreStandbysSpared(now)
		if actual != expected || comparison.AreStandbysSpared(now.Add(seriesGap)) {
			t.Errorf("standbyLateCount %d: expected %t until it expires, actual %t", standbyLateCount, expected, actual)
		}
	}
}
