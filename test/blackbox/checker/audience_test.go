package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/test/blackbox/checker"
	"github.com/curvato/steadycall/test/blackbox/record"
)

// recordedRecord is one meeting of a real run, with viewers, guests that must wait and a recording.
const recordedRecord = "recorded"

func isRecordedFrame(event *record.Event) bool {
	return event.Audio != nil && event.Identity == record.RecorderIdentity
}

// alterClientChanges applies alter to each roster change that a client has received.
func alterClientChanges(alter func(*record.Change)) func(events) {
	return func(all events) {
		for _, event := range listMatches(all, func(event *record.Event) bool { return event.Received != nil && event.Received.Roster != nil }) {
			for index := range event.Received.Roster.Changes {
				alter(&event.Received.Roster.Changes[index])
			}
		}
	}
}

var audienceAlterations = []alteration{
	{"a demoted viewer stays listed", checker.AudienceView, alterClientChanges(func(change *record.Change) {
		if change.Reason == "audience" {
			change.Kind = "update"
		}
	})},
	{"a viewer is listed for everyone", checker.AudienceView, alterMembers(func(member *record.Member) { member.IsAudience = false })},
	{"mustWait is ignored", checker.Admission, func(all events) {
		for _, event := range listMatches(all, func(event *record.Event) bool { return record.MustWait(event.Identity) && isWaitingJoined(event) }) {
			event.Received.Joined.Members[0].IsWaiting = false
		}
	}},
	{"the roster hides the recorder", checker.SettingDurability, alterReads(func(reply *record.Reply) {
		reply.Members = slices.DeleteFunc(reply.Members, func(member record.Member) bool { return member.Identity == record.RecorderIdentity })
	})},
	{"a file starts 3 s early", checker.RecordingNotice, func(all events) {
		all[slices.IndexFunc(all, isRecordedFrame)].Time -= 3 * time.Second
	}},
	{"a recording fails although its room survives", checker.RecordingContent, func(all events) {
		findLast(all, func(event *record.Event) bool { return event.Recording != nil }).Recording.Status = "failed"
	}},
	{"the files are silent", checker.RecordingContent, func(all events) {
		for _, event := range listMatches(all, isRecordedFrame) {
			event.Audio = nil
		}
	}},
}

func TestAlteredRecordedMeetingBreaksAPromise(t *testing.T) {
	checkAlterations(t, recordedRecord, audienceAlterations)
}
