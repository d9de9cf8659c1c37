package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/test/blackbox/checker"
	"github.com/curvato/steadycall/test/blackbox/record"
)

// hostedRecord is one hosted meeting of a real run, in sections, with two losses of the store.
const hostedRecord = "hosted"

func isWaitingJoined(event *record.Event) bool {
	return event.Received != nil && event.Received.Joined != nil && len(event.Received.Joined.Members) == 1 &&
		event.Received.Joined.Members[0].IsWaiting
}

// alterReads applies alter to each read of the roster.
func alterReads(alter func(*record.Reply)) func(events) {
	return func(all events) {
		for _, event := range listMatches(all, func(event *record.Event) bool { return event.Call != nil }) {
			alter(&event.Call.Reply)
		}
	}
}

func alterMembers(alter func(*record.Member)) func(events) {
	return alterReads(func(reply *record.Reply) {
		for index := range reply.Members {
			alter(&reply.Members[index])
		}
	})
}

// replaceGuestError replaces a waiting guest's last refusal with message.
func replaceGuestError(message record.ServerMessage) func(events) {
	return func(all events) { findLast(all, hasError("forbidden", "")).Received = &message }
}

var hostAlterations = []alteration{
	{"the lock is lost", checker.SettingDurability, alterReads(func(reply *record.Reply) { reply.RoomState.IsLocked = false })},
	{"the room's attributes are lost", checker.SettingDurability, alterReads(func(reply *record.Reply) {
		reply.RoomState.Attributes.Status = ""
	})},
	{"blocks are lost", checker.SettingDurability, alterMembers(func(member *record.Member) { member.BlockedSources.Microphone = false })},
	{"demotions are lost", checker.SettingDurability, alterMembers(func(member *record.Member) { member.MissingRights.CanPublish = false })},
	{"hands are raised", checker.SettingDurability, alterMembers(func(member *record.Member) { member.HandVersion = 1 })},
	{"admissions are lost", checker.SettingDurability, alterMembers(func(member *record.Member) { member.IsWaiting = true })},
	{"a locked room admits", checker.Admission, func(all events) { acceptRequest(all, findLast(all, hasError("room-locked", ""))) }},
	{"a guest does not wait", checker.Admission, func(all events) {
		findLast(all, isWaitingJoined).Received.Joined.Members[0].IsWaiting = false
	}},
	{"a guest sees the roster", checker.GuestIsolation, func(all events) {
		joined := findLast(all, isWaitingJoined).Received.Joined
		joined.Members = append(joined.Members, record.Member{ID: 1})
	}},
	{"a guest gets a message", checker.GuestIsolation, replaceGuestError(record.ServerMessage{Data: &record.Data{From: 1}})},
	{"a guest gets reactions", checker.GuestIsolation, replaceGuestError(record.ServerMessage{Reactions: &struct{}{}})},
	{"audio continues for 300 ms after a block", checker.Enforcement, func(all events) {
		for _, event := range listMatches(all, func(event *record.Event) bool { return event.Audio != nil }) {
			event.Audio.SendTime += 300 * time.Millisecond
		}
	}},
	{"a message of the server API is lost", checker.DataDelivery, func(all events) {
		all[slices.IndexFunc(all, func(event *record.Event) bool {
			return event.Received != nil && event.Received.Data != nil && event.Received.Data.From == 0
		})].Received = nil
	}},
}

func TestAlteredHostedMeetingBreaksAPromise(t *testing.T) {
	checkAlterations(t, hostedRecord, hostAlterations)
}
