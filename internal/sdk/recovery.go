package sdk

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// These timeouts count from the estimated instant of the failure. They are the
	// promised 1 s and 3 s less the error of that estimate. Lower values replace
	// more sessions that were about to recover.
	audioRecoveryTimeout = 880 * time.Millisecond
	videoRecoveryTimeout = 2650 * time.Millisecond
	// speechTimeout is how long audio may be absent after another member is listed
	// as speaking, or after the client's own speech while the list is incomplete.
	speechTimeout = 300 * time.Millisecond
	// residualMediaTime is how long an owner that receives nothing may go on sending video and comfort noise.
	residualMediaTime = 120 * time.Millisecond
	// returnDelay is how long a member's link may have worked again before the owner hears of it.
	returnDelay = 400 * time.Millisecond
	// pictureDelay is how long after a failure a frame from before it may still arrive.
	pictureDelay = 500 * time.Millisecond
	// maxReportDelay leaves a tile that has just been given an idle slot some time for its first picture.
	maxReportDelay = 2200 * time.Millisecond
	// tileReportDelay is when the tiles are those of the new owner. It expects frames for each that it has not paused.
	tileReportDelay = time.Second
	// tileBitrate is the estimate, in bits per second, that the audio and each tile may take.
	tileBitrate = 105_000
)

// recovery tracks the media that a session is missing since a sign of failure.
type recovery struct {
	client *Client
	// audioFailureTime and videoFailureTime are 0 unless that medium has yet to resume.
	audioFailureTime, videoFailureTime eventloop.Time
	// pictureTime is from when a frame shows that its tile has resumed.
	pictureTime eventloop.Time
	// connectTime is when the handshake completed, and restartTime when the latest outage ended.
	connectTime, restartTime eventloop.Time
	// suspicionTime is the latest sign of failure. Earlier reports of the server no longer explain a silence.
	suspicionTime eventloop.Time
	// wasSpeechHeard means that the failure interrupted another member.
	wasSpeechHeard bool
	// ownTurnTime follows the client's own speech from the failure until its first pause.
	ownTurnTime eventloop.Time
	// trustTime is from when a report that the owner is alive ends the wait for audio.
	trustTime            eventloop.Time
	tiles, previousTiles []protocol.TileState
	downlinkBitrate      int64
	pollTime             eventloop.Time
	speech               speechState
}

// speechState outlasts a session.
type speechState struct {
	// othersTime is since when another member has been listed as speaking, or 0.
	othersTime eventloop.Time
	// ownTime is when the client last sent speech, and ownStartTime when that turn began.
	ownTime, ownStartTime eventloop.Time
	// reportTime is when the list arrived.
	reportTime   eventloop.Time
	isIncomplete bool
}

func (r *recovery) handleSpeakers(speakers *protocol.Speakers) {
	now, speech := r.client.loop.Now(), &r.speech
	if r.pollAudio(); speakers.IsIncomplete && r.audioFailureTime != 0 && r.getAudioDeadline() == eventloop.Never {
		r.startAudioWait(max(r.audioFailureTime, now.Add(-returnDelay)), false)
	}
	speech.reportTime, speech.isIncomplete = now, speakers.IsIncomplete
	if !slices.ContainsFunc(speakers.Active, func(id protocol.MemberID) bool { return id != r.client.memberID }) {
		speech.othersTime = 0
	} else if speech.othersTime == 0 {
		speech.othersTime = now
	}
}

func (r *recovery) handleOwnSpeech() {
	now := r.client.loop.Now()
	if now.Sub(r.speech.ownTime) >= speechTimeout {
		r.speech.ownStartTime = now
	}
	if r.speech.ownTime = now; r.speech.ownStartTime <= r.audioFailureTime {
		r.ownTurnTime = now
	}
}

func (r *recovery) startAudioWait(failureTime eventloop.Time, wasSpeechHeard bool) {
	r.audioFailureTime, r.wasSpeechHeard, r.ownTurnTime = failureTime, wasSpeechHeard, 0
	if r.speech.ownStartTime <= failureTime {
		r.ownTurnTime = r.speech.ownTime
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
		if r.trustTime = trustTime; wasSpeechHeard {
			r.startAudioWait(failureTime, true)
		} else {
			r.startAudioWait(failureTime.Add(-residualMediaTime), false)
		}
	}
	r.suspicionTime, r.trustTime = now, max(r.trustTime, trustTime)
	return failureTime
}

func (r *recovery) handleSilence(mediaTime eventloop.Time) {
	if r.speech.othersTime != 0 || r.speech.isIncomplete || r.hasHeardSpeech(mediaTime) {
		r.expectAudio(mediaTime, mediaTime.Add(staleReportPeriod))
	}
}

// handleOwnerTrouble covers an owner that stalls or has lost its peers, and that no standby
// replaces for this client. It may forward some media, but not that of every tile, of a member
// that it awaits, or of those who have moved to a standby.
func (r *recovery) handleOwnerTrouble() {
	now := r.client.loop.Now()
	switch r.pollAudio(); {
	case r.audioFailureTime == 0 && (r.speech.isIncomplete || len(r.client.session.standbys) == 0):
		r.expectAudio(now.Add(-staleReportPeriod), now)
		r.audioFailureTime = max(r.audioFailureTime, r.connectTime)
	case r.isConfirmationRecent():
		r.speech.reportTime = 0
	}
	r.expectFrozenTiles()
}

// expectFrozenTiles dates the failure from the oldest picture or the end of an outage, because the report may have been delayed.
func (r *recovery) expectFrozenTiles() {
	now := r.client.loop.Now()
	failureTime := now.Add(-staleReportPeriod)
	if now.Sub(r.restartTime) < maxReportDelay {
		failureTime = min(failureTime, r.restartTime)
	}
	for _, tile := range r.tiles {
		if pictureTime := r.client.session.media.receiver.GetPictureTime(tile.Slot); tile.Paused == "" && pictureTime != 0 {
			failureTime = min(failureTime, pictureTime.Add(-pictureDelay))
		}
	}
	r.expectVideo(max(failureTime, now.Add(-maxReportDelay), r.connectTime))
}

// handleOwnerAlive ends the wait unless there was a takeover, or the owner itself waits for a sender: audio that a running owner does not deliver is the fault of a link.
func (r *recovery) handleOwnerAlive() {
	if r.client.loop.Now() >= r.trustTime && !r.speech.isIncomplete {
		r.audioFailureTime = 0
	}
}

// canTrustOwner reports whether a report that the owner is alive would end the wait.
func (r *recovery) canTrustOwner() bool {
	return r.trustTime != eventloop.Never && r.videoFailureTime == 0 && !r.speech.isIncomplete
}

func (r *recovery) handleTakeover(mediaTime eventloop.Time) {
	r.expectVideo(r.expectAudio(mediaTime, eventloop.Never))
}

// handleFailureAge corrects the date of a failure after which the previous owner still forwarded
// some media. A greater age than silenceTimeout means that the client itself was out of reach.
func (r *recovery) handleFailureAge(age time.Duration) {
	if r.audioFailureTime != 0 && age <= silenceTimeout {
		r.audioFailureTime = min(r.audioFailureTime, r.client.loop.Now().Add(-age))
	}
}

// expectVideo keeps the deadline of video that is missing since an earlier failure.
func (r *recovery) expectVideo(failureTime eventloop.Time) {
	if r.videoFailureTime == 0 {
		r.videoFailureTime, r.pictureTime, r.previousTiles = failureTime, r.client.loop.Now(), slices.Clone(r.tiles)
	}
}

// restartDeadlines follows an outage that may have been the client's own. Audio is
// expected again, since what ended the outage may be a node that has been replaced.
func (r *recovery) restartDeadlines() {
	now := r.client.loop.Now()
	r.startAudioWait(now, r.wasSpeechHeard)
	r.suspicionTime, r.trustTime, r.restartTime = now, now, now
	if r.videoFailureTime != 0 {
		r.videoFailureTime = now
	}
}

// pollDeadline returns when the session counts as failed, or eventloop.Never.
func (r *recovery) pollDeadline() eventloop.Time {
	r.pollAudio()
	now, previousPollTime := r.client.loop.Now(), r.pollTime
	r.pollTime = now
	if isMissing, isSendersFault := r.checkVideo(); isMissing {
		// A rejoin cannot help while the senders' links are out.
		if isSendersFault {
			r.videoFailureTime = r.videoFailureTime.Add(now.Sub(max(previousPollTime, r.suspicionTime)))
		}
		return min(r.getAudioDeadline(), r.videoFailureTime.Add(videoRecoveryTimeout))
	}
	r.videoFailureTime = 0
	return r.getAudioDeadline()
}

func (r *recovery) isPending() bool {
	return r.getAudioDeadline() != eventloop.Never || r.videoFailureTime != 0
}

// getAudioDeadline accepts silence only if the owner has confirmed it, or while the client itself is the only speaker.
func (r *recovery) getAudioDeadline() eventloop.Time {
	speech, onsetTime := &r.speech, eventloop.Never
	if speech.isIncomplete || speech.reportTime < r.suspicionTime {
		if onsetTime = r.ownTurnTime; r.wasSpeechHeard {
			onsetTime = 0
		}
	}
	if speech.othersTime != 0 {
		onsetTime = min(onsetTime, speech.othersTime)
		// The new owner may have missed the interrupted speaker for a moment.
		if r.wasSpeechHeard && speech.othersTime.Sub(r.audioFailureTime) < audioRecoveryTimeout {
			onsetTime = 0
		}
	}
	if r.audioFailureTime == 0 || onsetTime == eventloop.Never || !r.client.rights.CanSubscribe {
		return eventloop.Never
	}
	return max(r.audioFailureTime.Add(audioRecoveryTimeout), onsetTime.Add(speechTimeout))
}

// checkVideo reports whether a tile of the time before the failure lacks a picture that is
// expected, or fewer have one than the downlink can carry; and whether only unreachable senders cause that.
func (r *recovery) checkVideo() (isMissing, isSendersFault bool) {
	if r.videoFailureTime == 0 {
		return false, false
	}
	session := r.client.session
	pictureCount, hasWithheldTile, areSendersUnreachable := 0, false, true
	for _, tile := range r.tiles {
		if session.epoch == session.owner.epoch && session.media.receiver.GetPictureTime(tile.Slot) >= r.pictureTime {
			pictureCount++
			continue
		}
		index := slices.IndexFunc(r.previousTiles, func(previous protocol.TileState) bool { return previous.Track == tile.Track })
		if index < 0 {
			continue
		}
		previous := &r.previousTiles[index]
		if previous.Paused == protocol.PauseSender && tile.Paused == "" && r.client.loop.Now().Sub(r.videoFailureTime) >= tileReportDelay {
			previous.Paused = ""
		}
		hasWithheldTile = hasWithheldTile || tile.Paused == protocol.PauseDownlink
		if tile.Paused == "" || tile.Paused == protocol.PauseSender && previous.Paused != protocol.PauseSender {
			isMissing, areSendersUnreachable = true, areSendersUnreachable && tile.IsSenderUnreachable
		}
	}
	carriedCount := max(1, int(r.downlinkBitrate/tileBitrate)-1)
	return isMissing || hasWithheldTile && pictureCount < carriedCount, isMissing && areSendersUnreachable
}
