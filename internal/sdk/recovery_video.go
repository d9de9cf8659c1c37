package sdk

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// pictureDelay is how long after a failure a frame from before it may still arrive.
	pictureDelay = 500 * time.Millisecond
	// maxReportDelay leaves a tile that has just been given an idle slot some time for its first picture.
	maxReportDelay = 2100 * time.Millisecond
	// tileReportDelay is when the tiles are those of the new owner. It expects frames for each that it has not paused.
	tileReportDelay = time.Second
	// tileBitrate is the estimate, in bits per second, that the audio and each tile may take.
	tileBitrate = 105_000
)

// startVideoWaitFromPictures dates the failure from the oldest picture or the end of an outage, because the report may have been delayed.
func (r *recovery) startVideoWaitFromPictures() {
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

// startUnconfirmedVideoWait covers an owner that may have failed together with the gateway, which then cannot report it.
func (r *recovery) startUnconfirmedVideoWait() {
	if r.videoFailureTime == 0 {
		r.startVideoWaitFromPictures()
		r.isVideoWaitUnconfirmed = true
	} else if now := r.client.loop.Now(); r.isVideoWaitUnconfirmed && now.Sub(r.pictureTime) >= staleReportPeriod && r.suspicionTime < r.pictureTime {
		// With a tile frozen as well, the other members may have left for a new owner.
		r.expectAudio(r.pictureTime, now)
	}
}

func (r *recovery) cancelUnconfirmedVideoWait() {
	if r.isVideoWaitUnconfirmed {
		r.videoFailureTime, r.isVideoWaitUnconfirmed = 0, false
	}
}

// isOnlyVideoUnconfirmed reports whether a request should wait for the next gateway's report on the owner.
func (r *recovery) isOnlyVideoUnconfirmed() bool {
	return r.isVideoWaitUnconfirmed && r.getAudioDeadline() == eventloop.Never
}

// expectVideo keeps the deadline of video that is missing since an earlier failure.
func (r *recovery) expectVideo(failureTime eventloop.Time) {
	if r.isVideoWaitUnconfirmed = false; r.videoFailureTime == 0 {
		r.videoFailureTime, r.pictureTime, r.previousTiles = failureTime, r.client.loop.Now(), slices.Clone(r.tiles)
		r.areSnapshotsExpected = false
	}
}

// checkVideo reports whether a tile of the time before the failure lacks a picture that is
// expected, or fewer have one than the downlink can carry; and whether only unreachable senders cause that.
func (r *recovery) checkVideo() (isMissing, isCausedBySenders bool) {
	r.lacksOnlySnapshots = false
	if r.videoFailureTime == 0 {
		return false, false
	}
	// The owner may never have got the subscription.
	if subscription := r.client.requests.subscription; r.isVideoWaitUnconfirmed && subscription != nil && len(r.tiles) < len(subscription.Tiles) {
		return true, false
	}
	session := r.client.session
	pictureCount, hasWithheldTile, areSendersUnreachable, isNodeOverloaded := 0, false, true, true
	for _, tile := range r.tiles {
		if session.epoch == session.owner.epoch && session.media.receiver.GetPictureTime(tile.Slot) >= r.pictureTime {
			pictureCount++
			continue
		}
		index := slices.IndexFunc(r.previousTiles, func(previous protocol.TileState) bool { return previous.Track == tile.Track })
		if index < 0 || tile.Paused == protocol.PauseSender && r.isSourceOff(tile.Track) {
			continue
		}
		previous := &r.previousTiles[index]
		if previous.Paused == protocol.PauseSender && tile.Paused == "" && r.client.loop.Now().Sub(r.videoFailureTime) >= tileReportDelay {
			previous.Paused = ""
		}
		hasWithheldTile = hasWithheldTile || tile.Paused == protocol.PauseDownlink
		isSenderExpected := previous.Paused != protocol.PauseSender || !tile.IsSenderUnreachable && r.isSenderMissing(r.client.loop.Now())
		if tile.Paused == "" || tile.Paused == protocol.PauseOverload && r.areSnapshotsExpected || tile.Paused == protocol.PauseSender && isSenderExpected {
			isMissing, areSendersUnreachable = true, areSendersUnreachable && tile.IsSenderUnreachable
			isNodeOverloaded = isNodeOverloaded && tile.Paused == protocol.PauseOverload
		}
	}
	r.lacksOnlySnapshots = isMissing && isNodeOverloaded
	carriedCount := max(1, int(r.downlinkBitrate/tileBitrate)-1)
	return isMissing || hasWithheldTile && pictureCount < carriedCount, isMissing && areSendersUnreachable
}

// isSourceOff reports whether the roster shows that the track's member has turned it off.
func (r *recovery) isSourceOff(track protocol.Track) bool {
	members := r.client.roster.members
	index := slices.IndexFunc(members, func(member protocol.Member) bool { return member.ID == track.MemberID })
	if index < 0 {
		return false
	}
	if track.Source == protocol.SourceScreen {
		return !members[index].Publishing.Screen
	}
	return !members[index].Publishing.Camera
}
