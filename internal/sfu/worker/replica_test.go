package worker

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

func TestSteadyCallIsReplicatedEveryMaxReplicaAge(t *testing.T) {
	f := startCall()
	f.loop.RunFor(2 * maxReplicaAge)
	f.owner.events = nil
	f.loop.RunFor(4*maxReplicaAge + time.Second)
	if actual := len(filterEvents[mediaplane.ReplicaChanged](f.owner)) / len(f.clients); actual < 4 || actual > 5 {
		t.Errorf("expected 4 or 5 replicas of each session, actual %d", actual)
	}
}

func TestIsEquivalentNoticesWhatATakeoverNeeds(t *testing.T) {
	sent := forwarder.Replica{Estimate: bwe.Mbps, TransportSequence: 65000}
	for index, test := range []struct {
		change   func(*forwarder.Replica)
		expected bool
	}{
		{func(r *forwarder.Replica) { r.Estimate, r.LossRate = 950*bwe.Kbps, 0.001 }, true},
		{func(r *forwarder.Replica) { r.TransportSequence += maxReplicaPackets }, true},
		{func(r *forwarder.Replica) { r.TransportSequence += maxReplicaPackets + 1 }, false},
		{func(r *forwarder.Replica) { r.Estimate = 850 * bwe.Kbps }, false},
		{func(r *forwarder.Replica) { r.UplinkEstimate = bwe.Mbps }, false},
		{func(r *forwarder.Replica) { r.LossRate = 0.01 }, false},
		{func(r *forwarder.Replica) { r.IsDominantSpeaker = true }, false},
	} {
		current := sent
		test.change(&current)
		if actual := isEquivalent(sent, current); actual != test.expected {
			t.Errorf("case %d, %+v: expected %t, actual %t", index, current, test.expected, actual)
		}
	}
}
