package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// ambiguousGap is the duration of 35,000 of a test client's packets.
const ambiguousGap = 700 * time.Second

func checkFailureCount(t *testing.T, node *testNode, expectedCount int) {
	t.Helper()
	count := 0
	for _, change := range filterEvents[mediaplane.PathChanged](node) {
		if change.State == mediaplane.PathFailed {
			count++
		}
	}
	if count != expectedCount {
		t.Errorf("%d sessions have failed, expected %d", count, expectedCount)
	}
}

// runOutage disconnects both nodes for duration, and then lets the clients send RTCP for 3 s.
func (f *fixture) runOutage(duration time.Duration, afterOutage func()) {
	owner, standby := f.hosts[f.owner.address], f.hosts[f.standby.address]
	f.hosts[f.owner.address], f.hosts[f.standby.address] = nil, nil
	f.loop.RunFor(duration)
	f.hosts[f.owner.address], f.hosts[f.standby.address] = owner, standby
	afterOutage()
	for range 3 {
		f.loop.RunFor(time.Second)
		for _, client := range f.clients {
			client.SendReport()
		}
	}
}

func (f *fixture) promoteStandby() {
	delete(f.hosts, f.owner.address)
	f.standby.HandleCommand(mediaplane.PromoteRoom{Room: standbyRoom})
}

func TestSessionFailsAfterAnOutageThatMakesItsSequenceNumbersAmbiguous(t *testing.T) {
	f := startCall()
	f.runOutage(ambiguousGap, func() { checkFailureCount(t, f.owner, 0) })
	checkFailureCount(t, f.owner, len(f.clients))
}

func TestSessionContinuesAfterAnOutageOf30Seconds(t *testing.T) {
	f := startCall()
	f.runOutage(30*time.Second, func() {})
	f.expectAudio(t, ownerRoom.Epoch, 49, 51)
	checkFailureCount(t, f.owner, 0)
}

// startCallWithWrappedIndexes replicates indexes whose rollover counter is 1.
func startCallWithWrappedIndexes() *fixture {
	f := startCall()
	f.loop.RunFor(2 * maxReplicaAge)
	for _, change := range filterEvents[mediaplane.ReplicaChanged](f.owner) {
		description := f.clients[change.Key.MemberID-1].Description
		description.Key.Room, description.Replica = standbyRoom, change.Replica
		f.standby.HandleCommand(description)
	}
	return f
}

func TestInheritedSessionFailsIfItsIndexIsTooOld(t *testing.T) {
	f := startCallWithWrappedIndexes()
	// The cipher also tries the next rollover counter for a stream that it has inherited.
	f.runOutage(3*ambiguousGap, f.promoteStandby)
	checkFailureCount(t, f.standby, len(f.clients))
}

func TestInheritedSessionContinuesFromAnOldIndexThatStillFits(t *testing.T) {
	f := startCallWithWrappedIndexes()
	f.runOutage(2*maxInputGap, f.promoteStandby)
	// Once a stream has continued, its duplicates do not count.
	handlePacket := f.hosts[f.standby.address]
	f.hosts[f.standby.address] = func(source netip.AddrPort, packet []byte) {
		if handlePacket(source, packet); secure.ClassifyPacket(packet) == secure.PacketRTP {
			handlePacket(source, packet)
		}
	}
	f.expectAudio(t, standbyRoom.Epoch, 49, 51)
	checkFailureCount(t, f.standby, 0)
}
