package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// isStored reports whether the answer says that the request is in force, or that it has no target.
func isStored(call *record.Call) bool { return call.Status == 202 || isEnforced(call) }

func isEnforced(call *record.Call) bool { return call.Status == 200 || call.Status == 404 }

func isTarget(request *record.Event, s *session) bool {
	return request.Call.Operation == "end" || request.Identity == s.identity
}

// checkRequests checks each answered mute, removal and end for the members that had joined before it.
func (h *history) checkRequests() {
	for _, request := range h.requests {
		call := request.Call
		if !isStored(call) || call.StartTime < h.startTime || request.Time >= h.endTime {
			continue
		}
		if call.Status != 404 {
			h.expect(Enforcement, request.Time, call.Reply.IsEnforced == (call.Status == 200), "inconsistent reply %+v", call)
		}
		for _, s := range h.sessions {
			if !isTarget(request, s) || s.joinTime > call.StartTime {
				continue
			}
			if call.Operation == "mute" && call.Status != 404 {
				h.checkMute(request, s)
			} else {
				h.checkRemoval(request, s)
			}
		}
	}
}

// checkMute: the microphone stays off until the member asks for it after the mute. After 200, nobody hears it.
func (h *history) checkMute(request *record.Event, s *session) {
	unmuteTime := never
	for _, event := range slices.Backward(s.events) {
		if event.Sent != nil && event.Sent.Update != nil && event.Sent.Update.Publishing.Microphone &&
			event.Sent.Update.RequestVersions.Microphone > h.getKnownVersion(request.Call.StartTime) {
			unmuteTime = event.Time
		}
	}
	for _, roster := range h.listSnapshotsAfter(request.Time) {
		if member, isPresent := roster.findMember(s.memberID); isPresent && roster.event.Time < unmuteTime {
			h.expect(RequestStorage, roster.event.Time, !member.Publishing.Microphone,
				"version %d has %s unmuted after status %d",
				roster.version, s, request.Call.Status)
		}
	}
	if isEnforced(request.Call) {
		h.checkSilence(request.Call.Operation, request.Time, s, unmuteTime)
	}
}

func (h *history) checkSilence(cause string, enforcementTime time.Duration, s *session, unmuteTime time.Duration) {
	for _, event := range h.events {
		if audio := event.Audio; audio != nil && audio.Speaker == s.memberID && audio.SendTime < unmuteTime {
			h.expect(Enforcement, event.Time, audio.SendTime < enforcementTime, "%q hears %s %v after %q was enforced",
				event.Identity, s, audio.SendTime-enforcementTime, cause)
		}
	}
}

// checkRemoval: the member is in no later roster, and is not confirmed again. After 200 or 404, it gets nothing that
// was sent later, and nobody gets what it sends.
func (h *history) checkRemoval(request *record.Event, s *session) {
	call := request.Call
	for _, roster := range h.listSnapshotsAfter(request.Time) {
		_, isPresent := roster.findMember(s.memberID)
		h.expect(RequestStorage, roster.event.Time, !isPresent, "version %d has %s after status %d of %s",
			roster.version, s, call.Status, call.Operation)
	}
	// A lost node may still answer a member whose client has requested or acknowledged the leave, and the last member
	// of an ended room, who can hear nobody.
	mayBeServed := s.leaveTime < request.Time || hasAcknowledgedLeave(s, request.Time) || call.Operation == "end"
	for _, event := range s.events {
		if event.Time < request.Time || event.Time >= h.endTime {
			continue
		}
		if event.Sent != nil && event.Sent.Applied != nil && event.Sent.Applied.HasLeft {
			break
		}
		joined := getJoined(event)
		if event.Received != nil && event.Connection != 0 && h.getRequestTime(event) > request.Time {
			h.expect(RequestStorage, event.Time, joined == nil || joined.IsProvisional,
				"%s was confirmed after status %d of %s",
				s, call.Status, call.Operation)
			if isEnforced(call) && !mayBeServed {
				h.expect(Enforcement, event.Time, joined == nil,
					"%s was served after status %d of %s", s, call.Status, call.Operation)
			}
		}
		if isEnforced(call) && h.getSendTime(event) != never {
			h.expect(Enforcement, event.Time, h.getSendTime(event) < request.Time,
				"%s got what was sent %v after status %d of %s",
				s, h.getSendTime(event)-request.Time, call.Status, call.Operation)
		}
	}
	if isEnforced(call) {
		h.checkSilence(call.Operation, request.Time, s, never)
		for _, message := range h.messages {
			if message.sender == s && message.sendTime > request.Time && message.sendTime < h.endTime {
				h.expect(Enforcement, message.sendTime, message.firstTime > h.endTime || message.firstTime == never,
					"a message of %s was delivered after status %d of %s", s, call.Status, call.Operation)
			}
		}
	}
}

func hasAcknowledgedLeave(s *session, instant time.Duration) bool {
	return slices.ContainsFunc(s.events, func(event *record.Event) bool {
		return event.Time < instant && event.Sent != nil && event.Sent.Applied != nil && event.Sent.Applied.HasLeft
	})
}

// getSendTime returns when the audio or data message that event has received was sent, or never.
func (r *room) getSendTime(event *record.Event) time.Duration {
	if event.Audio != nil {
		return event.Audio.SendTime
	}
	if event.Received != nil && event.Received.Data != nil && r.messages[event.Received.Data.Text] != nil {
		return r.messages[event.Received.Data.Text].sendTime
	}
	return never
}
