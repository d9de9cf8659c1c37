package checker_test

import (
	"compress/gzip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/test/blackbox/checker"
	"github.com/curvato/steadycall/test/blackbox/record"
)

type events = []*record.Event

// mediaRecord is one room of a real run. A node was killed, and then the store wiped.
const mediaRecord = "record"

// readRecord returns the record with name, which has no tokens.
func readRecord(t *testing.T, name string) events {
	t.Helper()
	file, err := os.Open("testdata/" + name + ".jsonl.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	all, err := record.ReadEvents(reader)
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func listMatches(all events, isMatch func(*record.Event) bool) events {
	return slices.DeleteFunc(slices.Clone(all), func(event *record.Event) bool { return !isMatch(event) })
}

func findLast(all events, isMatch func(*record.Event) bool) *record.Event {
	matches := listMatches(all, isMatch)
	return matches[len(matches)-1]
}

func isRead(event *record.Event) bool {
	return event.Room == "media-0" && event.Call != nil && len(event.Call.Reply.Members) > 3
}

func hasError(code, leaveReason string) func(*record.Event) bool {
	return func(event *record.Event) bool {
		return event.Received != nil && event.Received.Error != nil &&
			event.Received.Error.Code == code && event.Received.Error.LeaveReason == leaveReason
	}
}

// listDeliveries returns the reliable messages that one resident has received from an SDK, which sends them to all.
func listDeliveries(all events) events {
	sender := findLast(all, func(event *record.Event) bool {
		return event.Identity == "talker-0" && event.Received != nil && event.Received.Joined != nil
	})
	return listMatches(all, func(event *record.Event) bool {
		return event.Identity == "resident-0" && event.Received != nil && event.Received.Data != nil &&
			event.Received.Data.From == sender.Received.Joined.MemberID
	})
}

// acceptRequest replaces the refusal in event with a confirmation.
func acceptRequest(all events, event *record.Event) {
	joined := &record.Joined{MemberID: 1 << 30}
	for _, other := range all {
		if other.Session == event.Session && other.Received != nil && other.Received.Joined != nil {
			joined.MemberID = other.Received.Joined.MemberID
		}
	}
	event.Received = &record.ServerMessage{Joined: joined}
}

// findAnswer returns the last answer with isMatch to a connection that starts with a request of isRequest.
func findAnswer(all events, isRequest func(*record.ClientMessage) bool, isMatch func(*record.Event) bool) *record.Event {
	return findLast(all, func(event *record.Event) bool {
		return isMatch(event) && event.Connection != 0 && isRequest(all[slices.IndexFunc(all, func(first *record.Event) bool {
			return first.Connection == event.Connection
		})].Sent)
	})
}

// dropResidentAfterRestore changes the wipe into a restore, and then tells a member of the backup that it has left with reason.
func dropResidentAfterRestore(reason string) func(events) {
	return func(all events) {
		findLast(all, func(event *record.Event) bool { return event.Fault != nil }).Fault.Loss = record.LossSinceBackup
		deliveries := listDeliveries(all)
		deliveries[len(deliveries)-1].Received = &record.ServerMessage{Error: &record.Error{Code: "left", LeaveReason: reason}}
	}
}

type alteration struct {
	name     string
	expected checker.Promise
	alter    func(all events)
}

var alterations = []alteration{
	{"one client sees another change", checker.RosterOrder, func(all events) {
		findLast(all, func(event *record.Event) bool {
			return event.Received != nil && event.Received.Roster != nil
		}).Received.Roster.Changes[0].Member.Publishing.Screen = true
	}},
	{"a snapshot differs from the changes", checker.RosterOrder, func(all events) {
		findLast(all, isRead).Call.Reply.Members[0].Publishing.Screen = true
	}},
	{"a read is stale", checker.RosterFreshness, func(all events) {
		findLast(all, isRead).Call.Reply = listMatches(all, isRead)[0].Call.Reply
	}},
	{"a read lacks a member", checker.JoinDurability, func(all events) {
		reply := &findLast(all, isRead).Call.Reply
		reply.Members = slices.DeleteFunc(reply.Members, func(member record.Member) bool {
			return member.Identity == "talker-0"
		})
	}},
	{"a resume yields another member", checker.JoinUniqueness, func(all events) {
		isResume := func(request *record.ClientMessage) bool { return request.Resume != nil }
		findAnswer(all, isResume, func(event *record.Event) bool {
			return event.Received != nil && event.Received.Joined != nil
		}).Received.Joined.MemberID++
	}},
	{"a read has members who have left", checker.LeaveDurability, func(all events) {
		findLast(all, isRead).Call.Reply.Members = listMatches(all, isRead)[2].Call.Reply.Members
	}},
	{"a member is dropped", checker.LeaveCause, func(all events) {
		findLast(all, hasError("left", "requested")).Received.Error.LeaveReason = "timeout"
	}},
	{"a member times out just after a restore", checker.LeaveCause, dropResidentAfterRestore("timeout")},
	{"a restore loses a member of its backup", checker.LeaveCause, dropResidentAfterRestore("roster-lost")},
	{"an acknowledged update is not applied", checker.UpdateDurability, func(all events) {
		isUpdate := func(event *record.Event) bool { return event.Sent != nil && event.Sent.Update != nil }
		for _, event := range listMatches(all, isUpdate) {
			event.Sent.Update.Publishing.Screen = true
		}
	}},
	{"a cancelled join is admitted", checker.Cancellation, func(all events) {
		isLeave := func(request *record.ClientMessage) bool { return request.Leave != nil }
		cancellation := findAnswer(all, isLeave, hasError("left", "requested"))
		acceptRequest(all, findLast(all, func(event *record.Event) bool {
			return event.Session == cancellation.Session && event.Received != nil
		}))
	}},
	{"a replaced member resumes", checker.Confirmation, func(all events) {
		acceptRequest(all, findLast(all, hasError("left", "replaced")))
	}},
	{"an overtaken attempt is confirmed", checker.AttemptOrder, func(all events) {
		acceptRequest(all, findLast(all, hasError("stale-attempt", "")))
	}},
	{"mutes are not stored", checker.RequestStorage, func(all events) {
		for _, event := range listMatches(all, isRead) {
			for index := range event.Call.Reply.Members {
				event.Call.Reply.Members[index].Publishing.Microphone = true
			}
		}
	}},
	{"audio continues for 300 ms after 200", checker.Enforcement, func(all events) {
		for _, event := range listMatches(all, func(event *record.Event) bool { return event.Audio != nil }) {
			event.Audio.SendTime += 300 * time.Millisecond
		}
	}},
	{"a revoked token joins", checker.TokenValidity, func(all events) {
		acceptRequest(all, findLast(all, hasError("invalid-token", "")))
	}},
	{"a valid token is refused", checker.TokenValidity, func(all events) {
		findLast(all, hasError("invalid-token", "")).Received.Error.Code = "token-expired"
	}},
	{"a generation survives the wipe", checker.Generations, func(all events) {
		findLast(all, isRead).Call.Reply.Generation = listMatches(all, isRead)[0].Call.Reply.Generation
	}},
	{"a text changes", checker.DataIntegrity, func(all events) { listDeliveries(all)[0].Received.Data.Text += "x" }},
	{"two messages are swapped", checker.DataOrder, func(all events) {
		deliveries := listDeliveries(all)
		deliveries[0].Received, deliveries[1].Received = deliveries[1].Received, deliveries[0].Received
	}},
	{"a message is repeated", checker.DataUniqueness, func(all events) {
		deliveries := listDeliveries(all)
		deliveries[1].Received = deliveries[0].Received
	}},
	{"the last message is lost", checker.DataDelivery, func(all events) {
		deliveries := listDeliveries(all)
		deliveries[len(deliveries)-1].Received = nil
	}},
	{"a gap precedes the wipe", checker.DataGapCause, func(all events) {
		listDeliveries(all)[0].Received = &record.ServerMessage{DataGap: &record.DataGap{}}
	}},
	{"a webhook names another member", checker.WebhookIntegrity, func(all events) {
		findLast(all, isLeaveWebhook).Webhook.Body.Member.ID++
	}},
	{"a webhook is lost", checker.WebhookDelivery, func(all events) { findLast(all, isLeaveWebhook).Webhook = nil }},
	{"the talkers hear nobody at the end", checker.AudioDelivery, func(all events) {
		for _, event := range listMatches(all, func(event *record.Event) bool { return event.Audio != nil }) {
			event.Audio.SendTime -= 5 * time.Second
		}
	}},
	{"a client must give up", checker.Progress, func(all events) {
		findLast(all, hasError("stale-attempt", "")).Received.Error.Code = "unavailable"
	}},
}

func isLeaveWebhook(event *record.Event) bool {
	return event.Webhook != nil && event.Webhook.Body.Kind == "member-left"
}

func TestRealRecordKeepsEveryPromise(t *testing.T) {
	for _, name := range []string{mediaRecord, hostedRecord, recordedRecord} {
		if report := checker.CheckRecord(readRecord(t, name)); len(report.Violations) > 0 {
			t.Fatal(name, report)
		}
	}
}

func TestAlteredRecordBreaksAPromise(t *testing.T) { checkAlterations(t, mediaRecord, alterations) }

func checkAlterations(t *testing.T, recordName string, alterations []alteration) {
	for _, alteration := range alterations {
		t.Run(alteration.name, func(t *testing.T) {
			t.Parallel()
			all := readRecord(t, recordName)
			alteration.alter(all)
			if report := checker.CheckRecord(all); !report.HasViolation(alteration.expected) {
				t.Fatalf("expected a violation of %s:\n%v", alteration.expected, report)
			}
		})
	}
}
