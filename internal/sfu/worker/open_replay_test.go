package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// checkReplayAfterLoss takes a room over, and drops a client's packets for lossDuration. It then replays the last packet of
// kind that the previous owner got.
func checkReplayAfterLoss(t *testing.T, kind secure.PacketKind, lossDuration time.Duration) {
	f := startCall()
	sender, deliverToOwner, deliverToStandby := f.clients[1], f.hosts[f.owner.address], f.hosts[f.standby.address]
	var lastPacket []byte
	f.hosts[f.owner.address] = func(source netip.AddrPort, packet []byte) {
		if source == sender.address && secure.ClassifyPacket(packet) == kind {
			lastPacket = append(lastPacket[:0], packet...)
		}
		deliverToOwner(source, packet)
	}
	f.loop.RunEvery(100*time.Millisecond, sender.SendReport)
	f.loop.RunFor(2*maxReplicaAge + 1500*time.Millisecond)
	f.hosts[f.owner.address] = deliverToOwner
	f.hosts[f.standby.address] = func(source netip.AddrPort, packet []byte) {
		if source != sender.address {
			deliverToStandby(source, packet)
		}
	}
	f.promoteWithLatestReplicas()
	f.loop.RunFor(lossDuration)
	initialCount := f.standby.getDropCounters().Duplicate
	f.standby.HandlePacket(ice.Endpoint{Address: sender.address}, lastPacket)
	if dropped := f.standby.getDropCounters(); dropped.Duplicate != initialCount+1 {
		t.Errorf("drops are %+v, expected %d duplicates", dropped, initialCount+1)
	}
}

func TestNewOwnerRefusesReplayAfterABriefLoss(t *testing.T) {
	checkReplayAfterLoss(t, secure.PacketRTP, 500*time.Millisecond)
}

func TestNewOwnerRefusesReplayAfterALossOfOverOneSecond(t *testing.T) {
	expectedfailure.Mark(t, "a new owner compares send times only for 1 s, and the replicated packet index is up to 5 s old")
	checkReplayAfterLoss(t, secure.PacketRTP, 1500*time.Millisecond)
}

func TestNewOwnerRefusesReplayOfAReport(t *testing.T) {
	expectedfailure.Mark(t, "RTCP has no send time, and the replicated packet index is up to 5 s old")
	checkReplayAfterLoss(t, secure.PacketRTCP, 0)
}
