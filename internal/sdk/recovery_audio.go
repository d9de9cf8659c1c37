package sdk

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// speechTimeout is how long audio may be absent after another member is listed
	// as speaking. A pause of this length also ends a turn.
	speechTimeout = 300 * time.Millisecond
	// Speech must last minSpeechDuration to end a wait, since a node that wakes first forwards a burst from
	// before the failure. Meanwhile each frame postpones the deadline by speechGapTimeout.
	minSpeechDuration = 80 * time.Millisecond
	speechGapTimeout  = 150 * time.Millisecond
	// resumeReportDelay is how long a member's link may have worked again before the owner hears of it.
	resumeReportDelay = 400 * time.Millisecond
	// alertPeriod is how long after a sign of failure each pause counts while a sender is missing, since a further fault may give no sign.
	alertPeriod = 5 * time.Second
	// A rejoin would not bring a missing sender back, and would interrupt the client's own media. So the
	// request waits up to senderDelay past the deadline, and up to maxRequestDelay if no other member is listed
	// and that sender is offline or the client speaks.
	senderDelay     = 1250 * time.Millisecond
	maxRequestDelay = 5 * time.Second
)

// speechState outlasts a session.
type speechState struct {
	// otherSpeakerTime is since when another member has been listed as speaking, or 0.
	otherSpeakerTime eventloop.Time
	// ownSpeechTime is when the client last sent speech, and reportTime when the list arrived.
	ownSpeechTime, reportTime eventloop.Time
	// incompleteTime is since when the present owner may lack a sender, or 0.
	incompleteTime    eventloop.Time
	areSendersOffline bool
}

func (r *recovery) handleSpeakers(speakers *protocol.Speakers) {
	now, speech := r.client.loop.Now(), &r.speech
	if r.pollAudio(); speakers.IsIncomplete && r.audioFailureTime != 0 && r.getAudioDeadline() == eventloop.Never && !r.isConfirmationRecent() {
		r.startAudioWait(max(r.audioFailureTime, now.Add(-resumeReportDelay)), false)
	}
	speech.areSendersOffline = speakers.AreSendersOffline
	// A member who is listed now may have spoken for as long as the list was incomplete.
	onsetTime := cmp.Or(speech.incompleteTime, now)
	if speech.reportTime, speech.incompleteTime = now, onsetTime; !speakers.IsIncomplete {
		speech.incompleteTime = 0
	}
	if !slices.ContainsFunc(speakers.Active, func(id protocol.MemberID) bool { return id != r.client.memberID }) {
		speech.otherSpeakerTime = 0
	} else if speech.otherSpeakerTime == 0 {
		speech.otherSpeakerTime = onsetTime
	}
	r.pollAudio()
}

func (r *recovery) handleOwnSpeech() { r.speech.ownSpeechTime = r.client.loop.Now() }

// isSenderMissing reports whether a failure may be keeping a member from the owner.
func (r *recovery) isSenderMissing(at eventloop.Time) bool {
	return r.speech.incompleteTime != 0 && r.alertTime != 0 && at.Sub(r.alertTime) < alertPeriod
}

func (r *recovery) startAudioWait(failureTime eventloop.Time, wasSpeechHeard bool) {
	r.audioFailureTime, r.wasSpeechHeard, r.firstSpeechTime = failureTime, wasSpeechHeard, 0
}

// pollAudio ignores speech that may have come from the previous owner.
func (r *recovery) pollAudio() {
	if session := r.client.session; session == nil || !session.isConnected() {
		return
	}
	now, speechTime := r.client.loop.Now(), r.client.session.media.receiver.GetSpeechTime()
	if r.audioFailureTime == 0 && r.isSenderMissing(now) {
		r.startAudioWait(max(speechTime, now.Add(-staleReportPeriod), r.connectTime), false)
	}
	if r.audioFailureTime == 0 || speechTime <= max(r.audioFailureTime, r.suspicionTime.Add(maxApplyDelay)) {
		return
	}
	r.firstSpeechTime, r.lastSpeechTime = cmp.Or(r.firstSpeechTime, speechTime), speechTime
	switch {
	case speechTime.Sub(r.firstSpeechTime) < minSpeechDuration:
	case r.isSenderMissing(speechTime):
		r.startAudioWait(speechTime, false)
	default:
		r.audioFailureTime = 0
	}
}

// hasHeardSpeech reports whether somebody was speaking when the media stopped at mediaTime.
func (r *recovery) hasHeardSpeech(mediaTime eventloop.Time) bool {
	return mediaTime.Sub(r.client.session.media.receiver.GetSpeechTime()) < speechTimeout
}

// isConfirmationRecent reports whether a further failure casts doubt on a confirmed
// silence: that owner may have heard nobody only because it was already failing.
func (r *recovery) isConfirmationRecent() bool {
	return r.client.loop.Now().Sub(r.audioFailureTime) < 2*audioRecoveryTimeout
}

// expectAudio returns the estimated instant of the failure. Audio that is missing since an earlier one keeps its deadline.
func (r *recovery) expectAudio(mediaTime, trustTime eventloop.Time) eventloop.Time {
	now, wasSpeechHeard := r.client.loop.Now(), r.hasHeardSpeech(mediaTime)
	// An owner that receives nothing stops its audio at once, and its video only when the queue is empty.
	if wasSpeechHeard {
		mediaTime = min(mediaTime, r.client.session.media.receiver.GetSpeechTime())
	}
	failureTime := max(mediaTime, now.Add(-silenceTimeout)).Add(-r.client.getSender().GetMaxDownlinkDelay())
	if r.pollAudio(); r.getAudioDeadline() == eventloop.Never && (r.trustTime != eventloop.Never || !r.isConfirmationRecent()) {
		r.startAudioWait(failureTime, wasSpeechHeard)
		r.trustTime = trustTime
	}
	r.audioFailureTime, r.suspicionTime, r.trustTime = min(r.audioFailureTime, failureTime), now, max(r.trustTime, trustTime)
	return failureTime
}

// handleSilence expects audio unless the owner has reported the end of the last speech. It sends
// that report only once, and at a mute the report precedes the detection of the silence.
func (r *recovery) handleSilence(mediaTime eventloop.Time) {
	speechTime := r.client.session.media.receiver.GetSpeechTime()
	isEndReported := r.speech.incompleteTime == 0 && speechTime.Sub(r.speech.reportTime) < speechTimeout
	if r.speech.otherSpeakerTime != 0 || r.hasHeardSpeech(mediaTime) && !isEndReported {
		r.expectAudio(mediaTime, mediaTime.Add(staleReportPeriod))
	}
}

// handleOwnerAlive ends the wait unless there was a takeover, or the owner itself waits for a sender: audio that a running owner does not deliver is the fault of a link.
func (r *recovery) handleOwnerAlive() {
	r.wasOwnerStable = true
	if r.client.loop.Now() >= r.trustTime && !r.isSenderMissing(r.audioFailureTime) {
		r.audioFailureTime = 0
	}
}

// getAudioDeadline accepts silence only if the owner has confirmed it.
func (r *recovery) getAudioDeadline() eventloop.Time {
	speech, deadline := &r.speech, max(r.audioFailureTime.Add(audioRecoveryTimeout), r.lastSpeechTime.Add(speechGapTimeout))
	switch {
	case r.audioFailureTime == 0 || !r.client.rights.CanSubscribe:
		return eventloop.Never
	case speech.incompleteTime != 0 || speech.reportTime < r.suspicionTime:
		return deadline
	case speech.otherSpeakerTime == 0:
		return eventloop.Never
	case r.wasSpeechHeard && speech.otherSpeakerTime < deadline:
		// The new owner may have missed the interrupted speaker for a moment.
		return deadline
	default:
		return max(deadline, speech.otherSpeakerTime.Add(speechTimeout))
	}
}

// shouldPostponeRequest applies to an overdue session that still receives packets.
func (r *recovery) shouldPostponeRequest() bool {
	now, speech := r.client.loop.Now(), &r.speech
	overdueDuration := now.Sub(r.getAudioDeadline())
	if videoOverdueDuration := now.Sub(r.videoFailureTime) - videoRecoveryTimeout; r.videoFailureTime != 0 && videoOverdueDuration >= 0 {
		return r.lacksOnlySnapshots && overdueDuration < 0 && videoOverdueDuration < maxRequestDelay
	}
	isSenderAwaited := speech.incompleteTime != 0 && speech.incompleteTime <= speech.reportTime
	if speech.otherSpeakerTime == 0 && (isSenderAwaited && speech.areSendersOffline || now.Sub(speech.ownSpeechTime) < speechTimeout) {
		return overdueDuration < maxRequestDelay
	}
	return isSenderAwaited && overdueDuration < senderDelay
}
