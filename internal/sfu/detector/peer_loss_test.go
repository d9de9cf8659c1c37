package detector

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
)

func TestPeerLossNeedsLastingSharedLossAndPeersThatWereTimelyBefore(t *testing.T) {
	const lossStart, end = 10 * time.Second, 15 * time.Second
	for name, test := range map[string]struct {
		lossEnd, lateStart time.Duration
		latePeerCount      int
		isOverloaded       bool
		expected           bool
	}{
		"a rate limit":           {end, lossStart, 3, false, true},
		"trouble at the clients": {end, lossStart, 0, false, false},
		"one faulty peer":        {end, lossStart, 1, false, false},
		"a single burst":         {lossStart + time.Second, lossStart, 3, false, false},
		"busy machines":          {end, 0, 3, false, false},
		"an overloaded node":     {end, lossStart, 3, true, false},
	} {
		var peerLoss PeerLoss
		var sharedLoss SharedLoss
		var reports LossReports
		peers, actual := make([]PeerHealth, 4), false
		for elapsed := time.Duration(0); elapsed < end; elapsed += liveness.TickInterval {
			now := startTime.Add(elapsed)
			reports.TotalCount += 5
			if elapsed >= lossStart && elapsed < test.lossEnd {
				reports.UnusualCount += 5
			}
			for index := 0; index < test.latePeerCount && elapsed >= test.lateStart; index++ {
				peers[index].LateTime = now
			}
			sharedLoss.HandleTotals(now, reports)
			actual = peerLoss.AssessNetwork(now, &sharedLoss, peers, test.isOverloaded) || actual
		}
		if actual != test.expected {
			t.Errorf("%s: expected a verdict %t, actual %t", name, test.expected, actual)
		}
	}
}
