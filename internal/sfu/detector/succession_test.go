package detector_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// unknownClients are those of a room whose offers do not list the standby yet.
type unknownClients struct{}

func (unknownClients) HasOpenSession() bool       { return true }
func (unknownClients) LacksSignalling() bool      { return false }
func (unknownClients) CountCheckableClients() int { return 0 }

func TestSecondStandbyWaitsLongerForABusyFirst(t *testing.T) {
	for name, test := range map[string]struct {
		roomCount int
		isUnknown bool
		expected  time.Duration
	}{
		"one room":           {1, false, 150 * time.Millisecond},
		"many rooms":         {600, false, 300 * time.Millisecond},
		"no client knows it": {1, true, 600 * time.Millisecond},
	} {
		f := newFixture(outage{witnessVerdict: wire.VerdictClosed, isSecond: true, isGrantLate: true})
		f.openReplica()
		f.watch.RemoveReplica(f.replica)
		var clients detector.Clients = f
		if test.isUnknown {
			clients = unknownClients{}
		}
		message := &wire.Replication{Standby: standbyGrant, OtherStandby: &wire.Standby{}}
		for index := range test.roomCount {
			f.replica = detector.NewReplica(mediaplane.RoomKey{Name: fmt.Sprint(index), Epoch: standbyGrant.Epoch}, clients)
			f.watch.AddReplica(f.replica, ownerGrant)
			f.replica.HandleReplication(message)
		}
		f.loop.RunFor(510 * time.Millisecond)
		failureTime := f.loop.Now()
		f.isOwnerDown = true
		f.cluster.Monitor.HandleDisconnect("owner")
		for f.verdict == detector.Wait {
			f.loop.RunFor(time.Millisecond)
		}
		if actual := f.verdictTime.Sub(failureTime); f.verdict != detector.TakeOver || (actual-test.expected).Abs() > 60*time.Millisecond {
			t.Errorf("%s: expected a takeover after about %s, actual verdict %d after %s", name, test.expected, f.verdict, actual)
		}
	}
}
