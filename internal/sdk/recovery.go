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
	audioRecoveryTimeout = 940 * time.Millisecond
	videoRecoveryTimeout = 2900 * time.Millisecond
	// speechOnsetTimeout is how long the audio of a newly listed speaker may lag the listing.
	speechOnsetTimeout    = 300 * time.Millisecond
	recoveryCheckInterval = 50 * time.Millisecond
)

// recoveryMonitor replaces a session in which a takeover has not restored the
// media in time. The watchdog covers only sessions that receive nothing.
type recoveryMonitor struct {
	client *Client
	timer  *eventloop.Timer
	// speechTime is since when another member has been listed as speaking, or 0.
	speechTime eventloop.Time
	audioTime  eventloop.Time
	// restartTime is when an outage of the client's own link last ended.
	restartTime eventloop.Time
	tiles       []protocol.TileState

	// The remaining fields describe the pending recovery.
	audioFailureTime, videoFailureTime eventloop.Time
	isAudioPending, isVideoPending     bool
	previousTiles                      []protocol.TileState
}

func (m *recoveryMonitor) initialize(client *Client) {
	*m = recoveryMonitor{client: client, timer: client.loop.NewTimer(m.checkRecovery)}
}

func (m *recoveryMonitor) handleSessionEnd() {
	*m = recoveryMonitor{client: m.client, timer: m.timer, speechTime: m.speechTime}
	m.timer.Stop()
}

func (m *recoveryMonitor) handleSpeakers(speakers *protocol.Speakers) {
	if !slices.ContainsFunc(speakers.Active, func(id protocol.MemberID) bool { return id != m.client.memberID }) {
		m.speechTime = 0
	} else if m.speechTime == 0 {
		m.speechTime = m.client.loop.Now()
	}
}

func (m *recoveryMonitor) handleAudioPacket(isFromOwner bool) {
	m.audioTime = m.client.loop.Now()
	m.isAudioPending = m.isAudioPending && !isFromOwner
}

// handleTakeover keeps the deadline of a medium that is still missing after an earlier takeover.
func (m *recoveryMonitor) handleTakeover() {
	client := m.client
	if !client.session.isConnected() {
		return
	}
	// An owner that receives nothing stops its audio at once, and its video when the queue is empty.
	lastTime := client.watchdog.lastMediaTime
	if m.speechTime != 0 {
		lastTime = m.audioTime
	}
	failureTime := max(lastTime, client.loop.Now().Add(-audioRecoveryTimeout)).Add(-client.getOneWayDelay())
	if !m.isVideoPending {
		m.videoFailureTime, m.previousTiles = failureTime, m.tiles
	}
	if !m.isAudioPending || m.speechTime == 0 {
		m.audioFailureTime = failureTime
	}
	m.isAudioPending, m.isVideoPending = true, true
	m.timer.SetAfter(recoveryCheckInterval)
}

// handleRejoinCancelled restarts the deadlines. What ended the silence may be a node that has been replaced.
func (m *recoveryMonitor) handleRejoinCancelled() {
	m.restartTime, m.isAudioPending = m.client.loop.Now(), m.client.session.isConnected()
	m.timer.SetAfter(recoveryCheckInterval)
}

func (m *recoveryMonitor) checkRecovery() {
	now, audioStartTime := m.client.loop.Now(), max(m.audioFailureTime, m.restartTime)
	m.isVideoPending = m.isVideoPending && m.isVideoMissing()
	deadline := eventloop.Never
	if m.isAudioPending && m.speechTime != 0 {
		deadline = max(audioStartTime.Add(audioRecoveryTimeout), m.speechTime.Add(speechOnsetTimeout))
	}
	if m.isVideoPending {
		deadline = min(deadline, max(m.videoFailureTime, m.restartTime).Add(videoRecoveryTimeout))
	}
	switch {
	case m.client.watchdog.state != rejoinNone:
		m.timer.SetAfter(recoveryCheckInterval)
	case now >= deadline:
		m.timer.SetAfter(recoveryCheckInterval)
		m.client.watchdog.handleRecoveryTimeout()
	case deadline != eventloop.Never || m.isAudioPending && now.Sub(audioStartTime) < videoRecoveryTimeout:
		m.timer.SetAt(min(deadline, now.Add(recoveryCheckInterval)))
	default:
		m.isAudioPending = false
	}
}

// isVideoMissing reports whether a tile of the time before the takeover lacks a
// picture for a reason other than the client's own link, or all of them do.
func (m *recoveryMonitor) isVideoMissing() bool {
	session := m.client.session
	hasPlayed, hasPicture := false, false
	for _, tile := range m.tiles {
		index := slices.IndexFunc(m.previousTiles, func(previous protocol.TileState) bool { return previous.Track == tile.Track })
		if index < 0 {
			continue
		}
		wasPlaying := m.previousTiles[index].Paused == ""
		hasPlayed = hasPlayed || wasPlaying
		if session.epoch == session.owner.epoch && session.media.receiver.HasPicture(tile.Slot) {
			hasPicture = true
		} else if tile.Paused == "" || tile.Paused == protocol.PauseSender && wasPlaying {
			return true
		}
	}
	return hasPlayed && !hasPicture
}

// getOneWayDelay estimates how long the last packet of a failed node was in flight.
func (c *Client) getOneWayDelay() time.Duration { return c.session.media.sender.GetRTT() / 2 }
