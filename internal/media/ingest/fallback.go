package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// fallbackTrack indexes uplink.tracks and uplink.streams, after the camera and the screen.
const fallbackTrack = 2

// fallbackMediaIndex is the UplinkStream.MediaIndex of the fallback stream, whatever its MID.
const fallbackMediaIndex = profile.CameraIndex + fallbackTrack

// fallbackIdleTime is how long a sender keeps its fallback stream on after the last tile that needed it.
const fallbackIdleTime = 5 * time.Second

// From gridAudienceSize tiles of a camera, its receivers are taken to show about that many cameras. Their fallback
// streams together fill a collapsed link, so each gets gridFallbackBitrate. journal/collapse-tail.md has the trade-off.
const (
	gridAudienceSize    = 4
	gridFallbackBitrate = 16 * bwe.Kbps
)

const (
	// Below lowestStopShare of its bitrate a camera's lowest layer stops, if every tile has the fallback stream.
	lowestStopShare = 0.25
	// Under fallbackOnlyEstimate, the lowest layer would double the time that the uplink's queue needs to drain.
	fallbackOnlyEstimate = 500 * bwe.Kbps
)

// IsFallback reports whether the track is a camera's fallback stream.
func (t *Track) IsFallback() bool { return t.isFallback }

// getAudienceSize returns the number of the track's tiles in all partitions.
func (t *Track) getAudienceSize() int { return t.audience.CountTiles() + t.RemoteDemand.TileCount }

// HasLargeAudience reports whether the room has over largeAudienceSize tiles of the track.
func (t *Track) HasLargeAudience() bool { return t.getAudienceSize() > largeAudienceSize }

// HasFallback reports whether a camera's fallback stream is on, and sender reports relate it to the camera's layers.
func (t *Track) HasFallback(now eventloop.Time) bool {
	u := t.Sender
	if u == nil || t != u.tracks[0] || !u.tracks[fallbackTrack].isPublished {
		return false
	}
	source, stream, camera := u.tracks[fallbackTrack], u.streams[fallbackTrack][0], u.streams[0][0]
	return stream != nil && camera != nil && stream.Clock.HasReport && camera.Clock.HasReport && !source.IsSilent(now) && !source.IsStalled(now)
}

// getCameraPacketTime is PacketTime, except that a camera and its published fallback stream share the later one.
func (t *Track) getCameraPacketTime() eventloop.Time {
	if tracks := &t.Sender.tracks; !t.IsScreen() && tracks[fallbackTrack].isPublished {
		return max(tracks[0].PacketTime, tracks[fallbackTrack].PacketTime)
	}
	return t.PacketTime
}

// isRequestLimited reports whether the sender's limit covers the track's keyframe requests. A keyframe of the fallback
// stream is one packet, so that stream is limited only while a second node may be sending requests too.
func (t *Track) isRequestLimited(now eventloop.Time) bool {
	return !t.IsFallback() || t.Sender.requests.IsShared(now)
}

// isInLargeGrid reports whether many receivers show the camera, and none in a tile that needs its top layer.
func (c *encodingControl) isInLargeGrid(now eventloop.Time) bool {
	return c.uplink.tracks[0].getAudienceSize() >= gridAudienceSize && now.Sub(c.neededTimes[0][profile.CameraLayerCount-1]) >= layerIdleTime
}

// updateFallback turns the fallback stream on while a tile needs it, or any new tile would.
func (c *encodingControl) updateFallback(now eventloop.Time) (hasChanged bool) {
	u := c.uplink
	if u.tracks[fallbackTrack].getAudienceSize() > 0 || u.IsUnsteady(now) || !u.tracks[0].isPublished {
		c.fallbackTime = now
	}
	encoding := protocol.Encoding{IsActive: u.client.Config.Capabilities.HasFallback && now.Sub(c.fallbackTime) < fallbackIdleTime}
	if encoding.IsActive && c.isInLargeGrid(now) {
		encoding.MaxBitrate = int64(gridFallbackBitrate)
	}
	hasChanged, c.encodings.Fallback = encoding != c.encodings.Fallback, encoding
	u.setPublished([...]bool{u.tracks[0].isPublished, u.tracks[1].isPublished})
	return hasChanged
}

// isFallbackAwaited reports whether a tile needs a fallback stream that the sender has been told to stop.
func (c *encodingControl) isFallbackAwaited() bool {
	return !c.encodings.Fallback.IsActive && c.uplink.client.Config.Capabilities.HasFallback && c.uplink.tracks[fallbackTrack].getAudienceSize() > 0
}

// getFallbackCost returns the payload bitrate to budget for the fallback stream, or 0 unless the client sends one.
func (c *encodingControl) getFallbackCost() bwe.Bitrate {
	if u := c.uplink; !u.tracks[fallbackTrack].isPublished || u.streams[fallbackTrack][0] == nil {
		return 0
	}
	return profile.FallbackDefaults[0].Bitrate
}

// needsLowestLayer reports false if the uplink can carry only the camera's fallback stream, and every tile has that.
func (c *encodingControl) needsLowestLayer(now eventloop.Time) bool {
	u := c.uplink
	if c.hasUncoveredTile || !u.tracks[0].HasFallback(now) {
		return true
	}
	// Stopping an upper layer costs a keyframe anyway, so the lowest layer's is merely postponed until the drain ends.
	if c.isOverloaded && u.steering.estimator.GetEstimate() < fallbackOnlyEstimate && c.isCameraLayerActive(1) {
		return false
	}
	budget := u.steering.getVideoBudget(now) - c.getFallbackCost()
	if u.tracks[1].isPublished {
		budget -= profile.ScreenDefaults[0].Bitrate.Scale(MinLayerShare)
	}
	if c.isCameraLayerActive(0) {
		return budget >= profile.CameraDefaults[0].Bitrate.Scale(lowestStopShare)
	}
	return budget >= profile.CameraDefaults[0].Bitrate.Scale(MinLayerShare) && c.isUncongested(now)
}

// listClockAnchors returns the latest sender report of each stream of a camera that has a fallback stream.
// A new owner needs them to merge the two before their next reports.
func (u *Uplink) listClockAnchors() (anchors []connection.ClockAnchor) {
	if u.streams[fallbackTrack][0] == nil {
		return nil
	}
	for _, stream := range u.streams[fallbackTrack][0].listSiblingStreams() {
		if stream != nil && stream.Clock.HasReport {
			anchors = append(anchors, connection.ClockAnchor{SSRC: stream.ssrc, Timestamp: uint32(stream.Clock.AnchorTimestamp), Time: stream.Clock.AnchorTime})
		}
	}
	return anchors
}

// inheritClockAnchors must follow the binding of the replica's streams.
func (u *Uplink) inheritClockAnchors(replica *connection.Replica) {
	u.clock.Correction = replica.ClockCorrection
	for _, anchor := range replica.Clocks {
		if stream := u.getStream(u.findBinding(anchor.SSRC)); stream != nil {
			clock := &stream.Clock
			clock.AnchorTime, clock.AnchorTimestamp = anchor.Time, clock.Timestamps.UnwrapTimestamp(anchor.Timestamp)
			clock.HasReport, clock.IsInherited = true, true
		}
	}
}
