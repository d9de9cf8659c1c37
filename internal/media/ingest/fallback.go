package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// fallbackIdleTime is how long a sender keeps its fallback stream on after the last tile that needed it.
const fallbackIdleTime = 5 * time.Second

// From gridAudienceSize tiles of a camera, its receivers are taken to show about that many cameras. Their fallback
// streams together fill a collapsed link, so each gets gridFallbackBitrate. journal/collapse-tail.md has the trade-off.
const (
	gridAudienceSize    = 4
	gridFallbackBitrate = 16 * bwe.Kbps
)

// isInLargeGrid reports whether many receivers show the camera, and none in a tile that needs its top layer.
func (c *encodingControl) isInLargeGrid(now eventloop.Time) bool {
	return c.uplink.Tracks[cameraTrack].getAudienceSize() >= gridAudienceSize &&
		now.Sub(c.neededTimes[cameraTrack][profile.CameraLayerCount-1]) >= layerIdleTime
}

// updateFallback turns the fallback stream on while a tile needs it, or any new tile would.
func (c *encodingControl) updateFallback(now eventloop.Time) (hasChanged bool) {
	u := c.uplink
	if u.Tracks[fallbackTrack].getAudienceSize() > 0 || u.IsUnsteady(now) || !u.Tracks[cameraTrack].isPublished {
		c.fallbackTime = now
	}
	isActive := u.config.FallbackMID != 0 && now.Sub(c.fallbackTime) < fallbackIdleTime
	encoding := protocol.Encoding{IsActive: isActive}
	if isActive && c.isInLargeGrid(now) {
		encoding.MaxBitrate = int64(gridFallbackBitrate)
	}
	hasChanged = encoding != c.encodings.Fallback
	c.encodings.Fallback = encoding
	u.Tracks[fallbackTrack].setPublished(isActive && u.Tracks[cameraTrack].isPublished)
	return hasChanged
}

// isFallbackAwaited reports whether a tile needs a fallback stream that the sender has been told to stop.
func (c *encodingControl) isFallbackAwaited() bool {
	return !c.encodings.Fallback.IsActive && c.uplink.config.FallbackMID != 0 &&
		c.uplink.Tracks[fallbackTrack].getAudienceSize() > 0
}

func (c *encodingControl) getFallbackCost() bwe.Bitrate {
	if !c.uplink.Tracks[fallbackTrack].isPublished {
		return 0
	}
	return fallbackDefaults[0].bitrate
}

// HasFallback reports whether a camera's fallback stream is on, and can be merged with the camera's layers.
func (t *Track) HasFallback(now eventloop.Time) bool {
	if t.Sender == nil || t.ID.Source != protocol.SourceCamera || !t.Sender.encodings.encodings.Fallback.IsActive {
		return false
	}
	u := t.Sender
	source, stream, camera := u.Tracks[fallbackTrack], u.streams[fallbackTrack][0], u.streams[cameraTrack][0]
	return source.isPublished && stream != nil && camera != nil && stream.isAlignedWith(camera) &&
		!source.IsSilent(now) && !source.IsStalled(now)
}

// A fallback frame is requested once it is overdueMargin late, and again every overdueInterval up to maxOverdueTime.
const (
	overdueMargin   = 15 * time.Millisecond
	overdueInterval = 30 * time.Millisecond
	maxOverdueTime  = 250 * time.Millisecond
)

// pollOverdueFallback reports whether to request the next packets of the fallback stream. Each frame
// is one packet, so no gap shows its loss until the next frame.
func (u *Uplink) pollOverdueFallback(now eventloop.Time) bool {
	if !u.steering.isActive || now.Sub(u.overdueTime) < overdueInterval {
		return false
	}
	layer := &u.Tracks[fallbackTrack].Layers[0]
	lateness := now.Sub(layer.captureTime) - layer.frameInterval - u.GetMinRTT()/2
	if layer.stream == nil || lateness < overdueMargin || lateness > maxOverdueTime ||
		u.steering.lossTime < layer.packetTime {
		return false
	}
	u.overdueTime = now
	return true
}

func (u *Uplink) appendOverdueNACK(compound []byte) []byte {
	stream, engine := u.streams[fallbackTrack][0], u.engine
	next := uint16(stream.sequences.GetHighest() + 1)
	engine.sequences = append(engine.sequences[:0], next, next+1)
	return rtppacket.AppendNACK(compound, u.config.Epoch.GetRTCPSSRC(), stream.ssrc, engine.sequences)
}
