package room_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestQualityRecordSurvivesTakeoversBeforeAndAfterTheLeave(t *testing.T) {
	c := controltest.New(t, controltest.Options{HasWebhooks: true, NodeCount: 6})
	member := c.StartRoom(roomName, 2)[0]
	killOwner := func() {
		c.Loop.RunFor(6 * time.Second)
		c.ListOwners(roomName)[0].Kill()
		c.Loop.RunFor(2 * time.Second)
	}
	report := protocol.ClientQuality{JoinMillis: 987654, VideoMillis: 10_000, StalledMillis: 500}
	member.Send(protocol.ClientMessage{Quality: &report})
	killOwner()
	c.IsWebhookReceiverDown = true
	member.Leave()
	// The last owner was not yet a standby at the leave.
	for range 3 {
		killOwner()
	}
	c.IsWebhookReceiverDown = false
	c.Loop.RunFor(20 * time.Second)

	record := c.Events[len(c.Events)-1].Quality
	if record == nil || record.Client == nil {
		t.Fatalf("the last event has the record %+v, expected one with the client's report", record)
	}
	if record.Client.ClientQuality != report || *record.Client.VideoStall != 0.05 || record.TakeoverCount != 1 ||
		record.IsPartial || record.FailoverGapMillis <= 0 || record.FailoverGapMillis > 1000 {
		t.Errorf("the record is %+v with %+v, expected one takeover and the report %+v", record, record.Client, report)
	}
	for _, entry := range slices.Concat(c.Database.Apply(roster.NewReadTransaction(roomName)).Entries...) {
		if strings.Contains(string(entry.Value), "987654") {
			t.Errorf("key %s holds the client's report", entry.Key)
		}
	}
}

func TestQualityRecordOfEndedRoomSurvivesDrains(t *testing.T) {
	c := controltest.New(t, controltest.Options{HasWebhooks: true, NodeCount: 5})
	member := c.StartRoom(roomName, 1)[0]
	c.IsWebhookReceiverDown = true
	member.Leave()
	for range 3 {
		c.Loop.RunFor(6 * time.Second)
		drainAndStop(c, c.ListOwners(roomName)[0])
	}
	c.IsWebhookReceiverDown = false
	c.WaitUntil(20*time.Second, "the events arrive", func() bool { return len(c.Events) == 4 })

	if event := c.Events[2]; event.Kind != protocol.EventMemberLeft || event.Quality == nil {
		t.Errorf("the third event is %+v, expected member-left with a quality record", event)
	}
}
