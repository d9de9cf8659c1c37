package ingest

import (
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Code encodes or decodes the state. A decoded one is safe for Mirror.SetState.
func (s *SenderState) Code(c *coding.Coder) {
	const maxStreamCount = 2 + 2*len(TrackSources)*profile.CameraLayerCount
	presence := &s.presence
	c.CodeFlags(&s.publishing.Microphone, &s.publishing.Camera, &s.publishing.Screen, &s.encodings.NeedsVP8,
		&presence.IsOffline, &presence.IsUnreachable, &presence.WasCameraSilent, &s.steadiness.isConfirmed)
	coding.CodeInteger(c, &s.sessionID)
	for _, instant := range [...]*eventloop.Time{
		&presence.InputTime, &presence.ReturnTime, &s.steadiness.spikeTime, &s.steadiness.queueTime, &s.takeoverTime, &s.copyTime,
	} {
		c.CodeTime(instant)
	}
	coding.CodeList(c, &s.encodings.Camera, profile.CameraLayerCount, profile.CameraLayerCount, codeEncoding)
	coding.CodeList(c, &s.encodings.Screen, profile.ScreenLayerCount, profile.ScreenLayerCount, codeEncoding)
	codeEncoding(c, &s.encodings.Fallback)
	s.uplink.Code(c)
	s.downlink.Code(c)
	s.clock.Code(c)
	coding.CodeList(c, &s.streams, 0, maxStreamCount, codeStream)
	coding.CodeInteger(c, &s.inheritedClocks.switchTicks)
	coding.CodeList(c, &s.inheritedClocks.timestamps, 0, maxStreamCount, func(c *coding.Coder, t *connection.LayerTimestamp) {
		coding.CodeInteger(c, &t.SSRC)
		coding.CodeInteger(c, &t.Timestamp)
	})
}

// codeEncoding omits the bitrate, which no mirror reads.
func codeEncoding(c *coding.Coder, encoding *protocol.Encoding) { c.CodeFlags(&encoding.IsActive) }

func codeStream(c *coding.Coder, stream *streamState) {
	coding.CodeInteger(c, &stream.SSRC)
	coding.CodeBounded(c, &stream.MediaIndex, screenAudioMediaIndex)
	coding.CodeBounded(c, &stream.Layer, profile.CameraLayerCount-1)
	if c.CodeFlags(&stream.IsRTX); !stream.IsRTX {
		stream.clock.Code(c)
		coding.CodeInteger(c, &stream.firstTimestamp)
		c.CodeTime(&stream.firstPacketTime)
		coding.CodeInteger(c, &stream.latestTimestamp)
	}
}

// Code encodes or decodes the label.
func (l *PacketLabel) Code(c *coding.Coder) {
	if c.CodeFlags(&l.IsVideo, &l.IsKeyframeStart); l.IsVideo {
		coding.CodeBounded(c, &l.TrackIndex, uint8(len(TrackSources)-1))
		coding.CodeBounded(c, &l.Layer, profile.CameraLayerCount-1)
		c.CodeTime(&l.CaptureTime)
	}
}

// Code encodes or decodes the demand.
func (d *Demand) Code(c *coding.Coder) {
	const maxTileCount = 1 << 30
	trackIndex := GetTrackIndex(d.ID.Source)
	if coding.CodeBounded(c, &trackIndex, len(TrackSources)-1); c.IsDecoding() {
		d.ID.Source = TrackSources[trackIndex]
	}
	coding.CodeInteger(c, &d.ID.MemberID)
	coding.CodeBounded(c, &d.TileCount, maxTileCount)
	coding.CodeBounded(c, &d.TopLayer, allocator.LayerCount-1)
	coding.CodeBounded(c, &d.KeyframeLayer, allocator.LayerCount-1)
	coding.CodeBounded(c, &d.Urgency, keyframe.LongOutage)
	coding.CodeBounded(c, &d.ScreenLimit, bwe.MaxEstimate)
	c.CodeFlags(&d.NeedsVP8, &d.HasUncoveredTile, &d.NeedsChain)
}
