package ingest

import (
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// HasCamera reports whether the camera is published.
func (u *Uplink) HasCamera() bool { return u.tracks[0].isPublished }

// HasScreen reports whether the sender shares its screen.
func (s *SenderState) HasScreen() bool { return s.publishing.Screen }

// NeedsChain reports whether the track is an idle screen whose present picture cannot be reached from its cache.
func (t *Track) NeedsChain(now eventloop.Time) bool {
	if !t.IsScreen() || !t.isPublished || now.Sub(t.PacketTime) <= ResumeWait || t.Sender.streams[1][0] == nil {
		return false
	}
	// The sender's state shows a last picture that an outage of the relay has lost.
	lowest := &t.Layers[0]
	lacksLastPicture := t.originTimestamp != 0 && int32(t.originTimestamp-uint32(lowest.position.Timestamp)) > 0
	isCopied := t.HasOldChain && t.originTimestamp == t.copiedTimestamp
	return !isCopied && (len(t.Cache.Frames) == 0 || lowest.IsBroken || lacksLastPicture)
}

// FillScreenCache takes the packets of Uplink.PollChainCopy, if the screen NeedsChain. The screen stays idle, so
// its tiles start from the cache.
func (m *Mirror) FillScreenCache(packets [][]byte) {
	u := &m.uplink
	screen, now := u.tracks[1], u.engine.Loop.Now()
	if !screen.NeedsChain(now) {
		return
	}
	for layer, previous := range u.streams[1] {
		if previous != nil {
			u.bindStream(connection.UplinkStream{SSRC: previous.ssrc, MediaIndex: profile.ScreenIndex, Layer: layer})
			u.streams[1][layer].Clock = previous.Clock
		}
	}
	for _, packet := range packets {
		m.HandlePacket(packet)
	}
	idleTime := now.Add(-UnansweredScreenWait - 1)
	screen.FrameTime, screen.PacketTime, screen.HasOldChain = idleTime, idleTime, true
	screen.copiedTimestamp = screen.originTimestamp
	screen.updateLayers(now)
	screen.audience.HandleLayerChange()
}
