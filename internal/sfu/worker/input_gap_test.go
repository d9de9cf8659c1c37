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

// runWithoutMedia lets the owner receive only STUN for duration, and then every packet for 1 s.
func (f *fixture) runWithoutMedia(duration time.Duration) {
	handlePacket := f.hosts[f.owner.address]
	f.hosts[f.owner.address] = func(source netip.AddrPort, packet []byte) {
		if secure.ClassifyPacket(packet) == secure.PacketSTUN {
			handlePacket(source, packet)
		}
	}
	f.loop.RunFor(duration)
	f.hosts[f.owner.address] = handlePacket
	f.loop.RunFor(time.Second)
}

func TestSessionContinuesAfterItsClientHasSentOnlyChecks(t *testing.T) {
	f := startCall()
	f.runWithoutMedia(3 * maxInputGap)
	f.expectAudio(t, ownerRoom.Epoch, 49, 51)
	checkFailureCount(t, f.owner, 0)
}

func TestSessionFailsAfterItsPathHasPassedOnlyChecksForAnAmbiguousGap(t *testing.T) {
	// SRTP refuses the first gap's packets as replays, and those of the second for their rollover counter.
	for _, gap := range []time.Duration{ambiguousGap, 2 * ambiguousGap} {
		f := startCall()
		f.runWithoutMedia(gap)
		checkFailureCount(t, f.owner, len(f.clients))
	}
}

// SRTP accepts the jump, because the nearest index would be negative, but the forwarder takes it for a backward one.
func TestSessionFailsAfterAnAmbiguousJumpFromALowIndex(t *testing.T) {
	f := newFixtureAtSequence(0)
	for _, client := range f.clients {
		f.owner.HandleCommand(client.Description)
	}
	f.loop.RunFor(time.Second)
	f.runWithoutMedia(ambiguousGap)
	checkFailureCount(t, f.owner, len(f.clients))
}

func TestChecksAfterAnOutageDoNotHideIt(t *testing.T) {
	f := startCall()
	f.runOutage(2*maxInputGap, func() { f.runWithoutMedia(10 * time.Second) })
	checkFailureCount(t, f.owner, len(f.clients))
}
