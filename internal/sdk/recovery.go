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
	audioRecoveryTimeout = 800 * time.Millisecond
	videoRecoveryTimeout = 2550 * time.Millisecond
)

// recovery tracks the media that a session is missing since a sign of failure: a takeover,
// a silence, or a report that the owner is down or unstable. The wait for audio ends when speech
// arrives, and has no deadline while the owner confirms that nobody else speaks. The wait for video
// ends when the tiles have new pictures. web/sdk/recovery.js applies the same rules.
type recovery struct {
	client *Client
	// audioFailureTime and videoFailureTime are 0 unless that medium has yet to resume.
	audioFailureTime, videoFailureTime eventloop.Time
	// isVideoWaitUnconfirmed means that nothing but the loss of the gateway suggests a failure.
	isVideoWaitUnconfirmed bool
	// areSnapshotsExpected means that a takeover happened during the wait for video. Only then does an overloaded node send a picture for each tile.
	areSnapshotsExpected bool
	// lacksOnlySnapshots means that every missing tile is paused by such a node, which sends a new session none.
	lacksOnlySnapshots bool
	// pictureTime is from when a frame shows that its tile has resumed.
	pictureTime eventloop.Time
	// connectTime is when the handshake completed, and restartTime when the latest outage ended.
	connectTime, restartTime eventloop.Time
	// suspicionTime is the latest sign of failure. Earlier reports of the server no longer explain a silence.
	suspicionTime eventloop.Time
	// wasSpeechHeard means that the failure interrupted another member.
	wasSpeechHeard bool
	// firstSpeechTime and lastSpeechTime bound the speech that has arrived during the wait.
	firstSpeechTime, lastSpeechTime eventloop.Time
	// alertTime is the latest sign other than a silence.
	alertTime eventloop.Time
	// wasOwnerStable means that a gateway has reported that during this session.
	wasOwnerStable bool
	// followsFailure means that the previous session failed, and did not merely miss a sender.
	followsFailure bool
	// trustTime is from when a report that the owner is alive ends the wait for audio.
	trustTime            eventloop.Time
	tiles, previousTiles []protocol.TileState
	downlinkBitrate      int64
	pollTime             eventloop.Time
	speech               speechState
}

// newSuccessor returns the state for the session that replaces this one.
func (r *recovery) newSuccessor(cause RejoinCause) recovery {
	return recovery{client: r.client, speech: r.speech, alertTime: r.alertTime, followsFailure: cause != "" && cause != RejoinRecoveryTimeout}
}

// handleConnected starts an alertPeriod if the other members may still be recovering from the same failure.
func (r *recovery) handleConnected() {
	if r.connectTime = r.client.loop.Now(); r.followsFailure {
		r.alertTime = r.connectTime
	}
}

// handleOwnerDegradation covers an owner that stalls or has lost its peers, and that no standby
// replaces for this client. It may forward some media, but not that of every tile, of a member
// that it awaits, or of those who have moved to a standby.
func (r *recovery) handleOwnerDegradation() { r.handleOwnerReport(len(r.client.session.standbys) == 0) }

// handleOwnerInstability covers an owner that has just stalled or been unreachable. It may have lost frames, or been replaced without knowing it.
func (r *recovery) handleOwnerInstability() { r.handleOwnerReport(false) }

func (r *recovery) handleOwnerReport(mayBeLeftBehind bool) {
	now := r.client.loop.Now()
	// A sender who was missing before this session would otherwise cost a rejoin for each report of one fault.
	if r.wasOwnerStable || r.speech.incompleteTime == 0 || r.speech.incompleteTime > r.connectTime {
		r.alertTime = now
	}
	if r.pollAudio(); r.audioFailureTime == 0 && mayBeLeftBehind {
		r.expectAudio(now.Add(-staleReportPeriod), now)
		r.audioFailureTime = max(r.audioFailureTime, r.connectTime)
	}
	if r.isConfirmationRecent() && r.speech.incompleteTime == 0 {
		r.speech.reportTime, r.suspicionTime = 0, max(r.suspicionTime, r.connectTime)
	}
	r.startVideoWaitFromPictures()
}

// canTrustOwner reports whether a report that the owner is alive would end the wait.
func (r *recovery) canTrustOwner() bool {
	return r.trustTime != eventloop.Never && r.videoFailureTime == 0 && !r.isSenderMissing(r.audioFailureTime)
}

// handleTakeover dates the failure from the last media, or from the last SRTCP packet if no media was due.
func (r *recovery) handleTakeover(mediaTime, dataTime eventloop.Time) {
	hasPlayingTile := slices.ContainsFunc(r.tiles, func(tile protocol.TileState) bool { return tile.Paused == "" })
	if r.speech.otherSpeakerTime == 0 && r.speech.incompleteTime == 0 && !hasPlayingTile {
		mediaTime = dataTime
	}
	r.expectVideo(r.expectAudio(mediaTime, eventloop.Never))
	r.alertTime, r.speech.incompleteTime, r.areSnapshotsExpected = r.suspicionTime, r.suspicionTime, true
}

// handleFailureAge corrects the date of a failure after which the previous owner still forwarded some media. The
// message may trail the nomination. A greater age or lag than silenceTimeout means that the client itself was out of reach.
func (r *recovery) handleFailureAge(takeoverTime eventloop.Time, age time.Duration) {
	if sender := r.client.getSender(); sender != nil && max(age, r.client.loop.Now().Sub(takeoverTime)) <= silenceTimeout {
		failureTime := takeoverTime.Add(-age - sender.GetMaxDownlinkDelay())
		r.audioFailureTime, r.videoFailureTime = min(r.audioFailureTime, failureTime), min(r.videoFailureTime, failureTime)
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
	if isMissing, isCausedBySenders := r.checkVideo(); isMissing {
		// A rejoin cannot help while the senders' links are out.
		if isCausedBySenders {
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
