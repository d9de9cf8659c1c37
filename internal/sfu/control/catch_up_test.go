package control_test

import (
	"reflect"
	"runtime"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// resumeLargeRoom resumes every member of startLargeRoom from missedCount changes back. The clients decode nothing.
func resumeLargeRoom(c *cluster, attempt uint32, missedCount uint64) {
	stored := c.ReadRoster(room)
	for index, member := range stored.Members {
		token := c.Keyring.SignResumeToken(protocol.ResumeClaims{Room: room, MemberID: member.ID, RequestID: "request-" + member.Identity})
		socket := c.Dial(c.Gateways[index%len(c.Gateways)])
		socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: token, Attempt: attempt, RosterVersion: stored.Version - missedCount}})
		socket.IsClosed = true
	}
}

func TestMassResumeIsPacedAndSharesItsSnapshot(t *testing.T) {
	t.Parallel()
	const memberCount = 1200
	c, sockets := startLargeRoom(t, memberCount)
	// A member gets a replay only of the changes after its join.
	for _, socket := range sockets {
		socket.Send(protocol.ClientMessage{Update: &protocol.Update{Sequence: 1, Publishing: protocol.Publishing{Screen: true}}})
	}
	c.Loop.RunFor(2 * time.Second)
	for _, socket := range sockets {
		socket.IsClosed = true
	}
	replayBytes, snapshotCount, sharedCount := map[eventloop.Time]int{}, 0, 0
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		if delivery := envelope.Delivery; delivery != nil && delivery.Cursor.RosterVersion != 0 {
			replayBytes[c.Loop.Now()] += len(delivery.Payload)
		}
		if attached := envelope.Attached; attached != nil && attached.Snapshot != nil {
			if snapshotCount++; attached.Snapshot.Members == nil {
				sharedCount++
			}
		}
	}
	resumeLargeRoom(c, 2, 1100)
	c.Loop.RunFor(500 * time.Millisecond)
	if copyCount := snapshotCount - sharedCount; snapshotCount != memberCount || copyCount > 2*len(c.Gateways) || len(replayBytes) > 0 {
		t.Fatalf("%d snapshots in %d copies and %d replays, expected %d, at most 2 copies for each gateway, and no replay",
			snapshotCount, copyCount, len(replayBytes), memberCount)
	}
	resumeLargeRoom(c, 3, 1000)
	c.Loop.RunFor(5 * time.Second)
	totalBytes := 0
	for _, byteCount := range replayBytes {
		if totalBytes += byteCount; byteCount > 512<<10 {
			t.Fatalf("%d bytes were replayed at once, expected at most 512 KiB", byteCount)
		}
	}
	if snapshotCount != memberCount || totalBytes < memberCount*1000*100 {
		t.Fatalf("%d snapshots and %d replayed bytes, expected a replay of 1000 changes for each member", snapshotCount-memberCount, totalBytes)
	}
}

// The client fails the test on a gap in the versions.
func TestClientsThatWaitForTheirReplayMissNoLiveChange(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 1000})
	var clients []*client
	for range 240 {
		clients = append(clients, startClientAt(c, c.Gateways[0], false, true))
	}
	checkAllAttached(t, c, time.Second, clients)
	publishers, absent := clients[:40], clients[40:]
	for _, member := range absent {
		member.IsOffline = true
		member.Disconnect()
	}
	for index := range 4 {
		for _, member := range publishers {
			member.Publish(protocol.Publishing{Camera: index%2 == 0})
		}
		c.Loop.RunFor(250 * time.Millisecond)
	}
	for _, member := range absent {
		member.IsOffline = false
	}
	for index := range 100 {
		publishers[index%len(publishers)].Publish(protocol.Publishing{Screen: index/len(publishers)%2 == 0})
		c.Loop.RunFor(5 * time.Millisecond)
	}
	c.Loop.RunFor(time.Second)
	c.CheckRosters(clients...)
	expected := publishers[0].Changes[len(publishers[0].Changes)-260:]
	for _, member := range absent {
		if count := len(member.Changes); count < 260 || !reflect.DeepEqual(member.Changes[count-260:], expected) {
			t.Fatalf("%s has applied %d changes, expected the last 260 of the others", member.Claims.Identity, count)
		}
	}
}

// BenchmarkRecoveryOfALargeRoom reports the longest real time for which one input or tick holds a node's loop.
func BenchmarkRecoveryOfALargeRoom(b *testing.B) {
	for b.Loop() {
		c, sockets := startLargeRoom(b, 5000)
		for _, socket := range sockets {
			socket.IsClosed = true
		}
		measure := func(name string, duration time.Duration, act func()) {
			runtime.GC()
			var longestTime time.Duration
			c.ObserveCallback = func(p *process, elapsed time.Duration) {
				if p.Node != nil {
					longestTime = max(longestTime, elapsed)
				}
			}
			act()
			c.Loop.RunFor(duration)
			b.ReportMetric(1000*longestTime.Seconds(), name+"-ms")
		}
		measure("replay", 3*time.Second, func() { resumeLargeRoom(c, 2, 200) })
		measure("snapshot", time.Second, func() { resumeLargeRoom(c, 3, 4000) })
		measure("takeover", 3*time.Second, func() { killRoomOwner(c) })
		measure("recovery", time.Second, func() { restartAllNodes(c) })
	}
}
