package sdk

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// speechTimeout is how long audio may be absent after another member is listed
	// as speaking, or after the client's own speech while the list is incomplete.
	speechTimeout = 300 * time.Millisecond
	// resumeReportDelay is how long a member's link may have worked again before the owner hears of it.
	resumeReportDelay = 400 * time.Millisecond
)

// speechState outlasts a session.
type speechState struct {
	// otherSpeakerTime is since when another member has been listed as speaking, or 0.
	otherSpeakerTime eventloop.Time
	// ownSpeechTime is when the client last sent speech, and ownStartTime when that turn began.
	ownSpeechTime, ownStartTime eventloop.Time
	// reportTime is when the list arrived.
	reportTime   eventloop.Time
	isIncomplete bool
}

func (r *recovery) handleSpeakers(speakers *protocol.Speakers) {
	now, speech := r.client.loop.Now(), &r.speech
	if r.pollAudio(); speakers.IsIncomplete && r.audioFailureTime != 0 && r.getAudioDeadline() == eventloop.Never {
		r.startAudioWait(max(r.audioFailureTime, now.Add(-resumeReportDelay)), false)
	}
	speech.reportTime, speech.isIncomplete = now, speakers.IsIncomplete
	if !slices.ContainsFunc(speakers.Active, func(id protocol.MemberID) bool { return id != r.client.memberID }) {
		speech.otherSpeakerTime = 0
	} else if speech.otherSpeakerTime == 0 {
		speech.otherSpeakerTime = now
	}
}

func (r *recovery) handleOwnSpeech() {
	now := r.client.loop.Now()
	if now.Sub(r.speech.ownSpeechTime) >= speechTimeout {
		r.speech.ownStartTime = now
	}
	if r.speech.ownSpeechTime = now; r.speech.ownStartTime <= r.audioFailureTime {
		r.ownTurnTime = now
	}
}

func (r *recovery) startAudioWait(failureTime eventloop.Time, wasSpeechHeard bool) {
	r.audioFailureTime, r.wasSpeechHeard, r.ownTurnTime = failureTime, wasSpeechHeard, 0
	if r.speech.ownStartTime <= failureTime {
		r.ownTurnTime = r.speech.ownSpeechTime
	}
}

// pollAudio ignores speech that may have come from the previous owner.
func (r *recovery) pollAudio() {
	if r.audioFailureTime != 0 && r.client.session.media.receiver.GetSpeechTime() > r.suspicionTime.Add(maxApplyDelay) {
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
	r.suspicionTime, r.trustTime = now, max(r.trustTime, trustTime)
	return failureTime
}

func (r *recovery) handleSilence(mediaTime eventloop.Time) {
	if r.speech.otherSpeakerTime != 0 || r.speech.isIncomplete || r.hasHeardSpeech(mediaTime) {
		r.expectAudio(mediaTime, mediaTime.Add(staleReportPeriod))
	}
}

// handleOwnerAlive ends the wait unless there was a takeover, or the owner itself waits for a sender: audio that a running owner does not deliver is the fault of a link.
func (r *recovery) handleOwnerAlive() {
	if r.client.loop.Now() >= r.trustTime && !r.speech.isIncomplete {
		r.audioFailureTime = 0
	}
}

// handleFailureAge corrects the date of a failure after which the previous owner still forwarded
// some media. A greater age than silenceTimeout means that the client itself was out of reach.
func (r *recovery) handleFailureAge(age time.Duration) {
	if r.audioFailureTime != 0 && age <= silenceTimeout {
		r.audioFailureTime = min(r.audioFailureTime, r.client.loop.Now().Add(-age))
	}
}

// getAudioDeadline accepts silence only if the owner has confirmed it, or while the client itself is the only speaker.
func (r *recovery) getAudioDeadline() eventloop.Time {
	speech, onsetTime := &r.speech, eventloop.Never
	if speech.isIncomplete || speech.reportTime < r.suspicionTime {
		if onsetTime = r.ownTurnTime; r.wasSpeechHeard {
			onsetTime = 0
		}
	}
	if speech.otherSpeakerTime != 0 {
		onsetTime = min(onsetTime, speech.otherSpeakerTime)
		// The new owner may have missed the interrupted speaker for a moment.
		if r.wasSpeechHeard && speech.otherSpeakerTime.Sub(r.audioFailureTime) < audioRecoveryTimeout {
			onsetTime = 0
		}
	}
	if r.audioFailureTime == 0 || onsetTime == eventloop.Never || !r.client.rights.CanSubscribe {
		return eventloop.Never
	}
	return max(r.audioFailureTime.Add(audioRecoveryTimeout), onsetTime.Add(speechTimeout))
}
