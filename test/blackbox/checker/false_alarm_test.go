package checker_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/test/blackbox/checker"
	"github.com/curvato/steadycall/test/blackbox/record"
)

// newAbsenceRecord has a room that is not found after a wipe. A later read shows the leave of its only member.
func newAbsenceRecord(hasAbandoned bool) events {
	member := record.Member{ID: 1, Identity: "ada"}
	newRead := func(status int, reply record.Reply) *record.Event {
		return &record.Event{Call: &record.Call{Operation: "members", Status: status, Reply: reply}}
	}
	all := events{
		{Session: "a", Identity: "ada", Connection: 1, Sent: &record.ClientMessage{Join: &record.Join{Attempt: 1}}},
		{Session: "a", Identity: "ada", Connection: 1, Received: &record.ServerMessage{
			Joined: &record.Joined{MemberID: 1, RosterVersion: 1, Members: []record.Member{member}},
		}},
		{Session: "a", Identity: "ada", IsAbandoned: hasAbandoned},
		{Fault: &record.Fault{Loss: record.LossOfStore, StartTime: 35 * time.Second, LossTime: 36 * time.Second}},
		newRead(404, record.Reply{}),
		newRead(200, record.Reply{RosterVersion: 2, Changes: []record.Change{{Version: 2, Kind: "leave", Reason: "timeout", Member: member}}}),
	}
	for index, event := range all {
		if event.Room, event.Time = "room", time.Duration(index+1)*10*time.Second; event.Call != nil {
			event.Call.StartTime = event.Time - time.Second
		}
	}
	return all
}

func TestRoomIsNotFoundOnlyIfItsMembersHadACauseToLeave(t *testing.T) {
	for _, hasAbandoned := range []bool{true, false} {
		report := checker.CheckRecord(newAbsenceRecord(hasAbandoned))
		for _, promise := range []checker.Promise{checker.RosterOrder, checker.JoinDurability} {
			if report.HasViolation(promise) == hasAbandoned {
				t.Errorf("hasAbandoned is %t, expected a violation of %s only without it:\n%v", hasAbandoned, promise, report)
			}
		}
	}
}

func TestDeliveryToAStaleAttemptIsNeitherARepetitionNorADelivery(t *testing.T) {
	for _, isDelivered := range []bool{true, false} {
		all := readRecord(t, mediaRecord)
		deliveries := listDeliveries(all)
		delivery := deliveries[len(deliveries)-1]
		addEvent := func(event record.Event) {
			event.Time, event.Room, event.Identity, event.Session = all[len(all)-1].Time, delivery.Room, delivery.Identity, delivery.Session
			all = append(all, &event)
		}
		addEvent(record.Event{Connection: 1 << 40, Sent: &record.ClientMessage{Resume: &record.Resume{Attempt: 1000}}})
		addEvent(record.Event{Connection: 1 << 41, Sent: &record.ClientMessage{Resume: &record.Resume{Attempt: 999}}})
		addEvent(record.Event{Connection: 1 << 41, Received: delivery.Received})
		if !isDelivered {
			delivery.Received = nil
		}
		if report := checker.CheckRecord(all); report.HasViolation(checker.DataUniqueness) || report.HasViolation(checker.DataDelivery) == isDelivered {
			t.Errorf("isDelivered is %t, expected only a violation of %s without it:\n%v", isDelivered, checker.DataDelivery, report)
		}
	}
}

func TestWebhookMayContradictOnlyAChangeBeforeALossOfEverything(t *testing.T) {
	for _, loss := range []record.Loss{record.LossOfStore, record.LossOfEverything} {
		all := newAbsenceRecord(true)[:4]
		all[1].Received.Joined.Members = nil
		all[2].Connection, all[2].IsAbandoned = 1, false
		all[2].Received = &record.ServerMessage{Roster: &record.Roster{Changes: []record.Change{{Version: 2, Kind: "join", Member: record.Member{ID: 2}}}}}
		all[3].Fault.Loss = loss
		body := record.WebhookBody{Kind: "member-joined", RosterVersion: 2, Member: record.Member{ID: 3}}
		all = append(all, &record.Event{Room: "room", Time: time.Minute, Webhook: &record.Webhook{ID: "1", IsAuthentic: true, Body: body}})
		if report := checker.CheckRecord(all); report.HasViolation(checker.WebhookIntegrity) != (loss == record.LossOfStore) {
			t.Errorf("loss is %q, expected a violation of %s only for %q:\n%v", loss, checker.WebhookIntegrity, record.LossOfStore, report)
		}
	}
}
