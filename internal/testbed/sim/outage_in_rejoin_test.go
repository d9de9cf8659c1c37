package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/transport/secure"
)

const congestionTime = 5 * time.Second

// runWithOutageInRejoin makes the first member rejoin, by dropping its beacons from congestionTime on, and then drops
// what isDropped selects of its downlink. Signalling and the uplink are unaffected.
func runWithOutageInRejoin(t *testing.T, outage checker.Span, isDropped func(at time.Duration, isFromOwner bool, kind secure.PacketKind) bool) []checker.Rejoin {
	t.Helper()
	s, err := newSimulation(buildPlan(t, fmt.Sprintf(`{duration: %s, %s}`, outage.End+3*time.Second, smallCall)), Options{ThreadCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	var owner *process
	s.dropsDownlinkDatagram = func(at time.Duration, source *process, memberIndex int, payload []byte) bool {
		kind := secure.ClassifyPacket(payload)
		if kind == secure.PacketRTP {
			owner = source
			if _, stream, _ := profile.ParseSSRC(binary.BigEndian.Uint32(payload[8:])); stream == profile.StreamBeacon &&
				memberIndex == 0 && at >= congestionTime && at < outage.Start {
				return true
			}
		}
		return memberIndex == 0 && isDropped(at, source == owner, kind)
	}
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return run.Check().Subjects[0].Record.Rejoins
}

func TestOutageOfTheDownlinkDuringARejoinKeepsTheSession(t *testing.T) {
	for _, losesOwnerChecks := range []bool{false, true} {
		for _, delay := range []time.Duration{1400 * time.Millisecond, 2500 * time.Millisecond} {
			for _, duration := range []time.Duration{time.Second, 2 * time.Second, 6 * time.Second} {
				t.Run(fmt.Sprintf("losesOwnerChecks=%t,delay=%s,duration=%s", losesOwnerChecks, delay, duration), func(t *testing.T) {
					t.Parallel()
					outage := checker.Span{Start: congestionTime + delay, End: congestionTime + delay + duration}
					rejoins := runWithOutageInRejoin(t, outage, func(at time.Duration, isFromOwner bool, kind secure.PacketKind) bool {
						isLostCheck := losesOwnerChecks && isFromOwner && kind == secure.PacketSTUN && at >= congestionTime
						return at < outage.End && (at >= outage.Start || isLostCheck)
					})
					if len(rejoins) != 1 || rejoins[0].HasNewSession || rejoins[0].EndAt > outage.End+time.Second {
						t.Errorf("expected 1 rejoin that keeps the session and ends within 1s of %s, actual %+v", outage.End, rejoins)
					}
				})
			}
		}
	}
}

func TestSessionIsReplacedIfOnlyTheOwnersPathFailsDuringARejoin(t *testing.T) {
	t.Parallel()
	outage := checker.Span{Start: congestionTime + 1400*time.Millisecond, End: congestionTime + 5*time.Second}
	rejoins := runWithOutageInRejoin(t, outage, func(at time.Duration, isFromOwner bool, _ secure.PacketKind) bool {
		return isFromOwner && outage.Contains(at)
	})
	if len(rejoins) == 0 || !rejoins[0].HasNewSession {
		t.Errorf("expected a rejoin with a new session, actual %+v", rejoins)
	}
}
