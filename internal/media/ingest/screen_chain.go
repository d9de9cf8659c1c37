package ingest

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The cache of an idle screen's track is the one source of its present picture. A mirror that lacks it gets a copy from
// the sender's partition, and that partition asks the sender. Both arrive as packets with profile.ExtensionCached.

// chainExchange is the state of a screen's track in its sender's partition.
type chainExchange struct {
	// chainCopy holds the cache up to the frame with chainCopyID, or is nil.
	chainCopy   [][]byte
	chainCopyID frames.ID
	// chainRequestTime is when the sender was last asked for its chain.
	chainRequestTime eventloop.Time
}

func (t *Track) hasUsableChain(now eventloop.Time) bool {
	return len(t.Cache.Frames) > 0 && !t.NeedsKeyframe(now, &t.Layers[0])
}

// IsCachedPacket reports whether the packet that the uplink has just handled repeats a chain. Mirrors get a copy instead.
func (u *Uplink) IsCachedPacket() bool { return u.engine.packet.HasExtension(profile.ExtensionCached) }

// pollChainRequest asks for the chain of a screen that has tiles, and has sent nothing for ResumeWait.
func (u *Uplink) pollChainRequest(now eventloop.Time) {
	screen := u.tracks[1]
	if screen.isPublished && !screen.hasUsableChain(now) && screen.getAudienceSize() > 0 && u.client.IsReachable &&
		now.Sub(max(screen.PacketTime, screen.chainRequestTime)) > ResumeWait {
		screen.chainRequestTime = now
		u.downlink.SendRTCP(rtppacket.AppendChainRequest(u.engine.Rtcp[:0], u.client.Config.Epoch.GetRTCPSSRC()))
	}
}

// handleCachedFrame takes ownership of a decodable frame that IsCached. The screen stays idle.
func (t *Track) handleCachedFrame(now eventloop.Time, f *frames.Frame) {
	layer := &t.Layers[f.Layer]
	layer.measureFrame(f, 0)
	layer.blockedTime, layer.IsBroken, t.CachedFrameTime = 0, false, now
	if f.IsKey {
		t.HasOldChain = true
	}
	t.audience.HandleCachedFrame(f.Layer)
	t.Cache.AddFrame(now, f)
}

// PollChainCopy returns the cached frames of an idle screen as RTP packets while another partition needs them, and
// otherwise nil. The result is immutable. It waits until a screen that answers keyframe requests has done so, since a
// replay can go back in time.
func (u *Uplink) PollChainCopy(now eventloop.Time) [][]byte {
	screen := u.tracks[1]
	if !screen.RemoteDemand.NeedsChain || !screen.hasUsableChain(now) || now.Sub(screen.FrameTime) < UnansweredScreenWait || screen.IsUplinkDelayed(now) {
		screen.chainCopy = nil
	} else if screen.chainCopy == nil || screen.chainCopyID != screen.LastFrameID {
		screen.chainCopy, screen.chainCopyID = screen.packetizeCache(), screen.LastFrameID
	}
	return screen.chainCopy
}

// packetizeCache keeps the order in which the layers' frames arrived, from which a mirror learns the running layers.
func (t *Track) packetizeCache() (packets [][]byte) {
	cached := t.Cache.ListDecodableFrames(0)
	// The spatial layers of one stream share their lower parts, so only the lowest is copied.
	if upper := &t.Layers[1]; upper.stream != t.Layers[0].stream && !upper.IsBroken {
		cached = append(cached, t.Cache.ListDecodableFrames(1)...)
		slices.SortFunc(cached, frames.CompareIDs)
	}
	// The sequence numbers precede the stream's next by one, so that no later frame seems to follow an omitted one directly.
	var sequences [profile.ScreenLayerCount]int64
	var numberings [profile.ScreenLayerCount]frames.Numbering
	for _, f := range cached {
		if f.IsKey {
			sequences[f.Layer], numberings[f.Layer].Tl0Index = t.Layers[f.Layer].stream.assemblers[0].CommittedSequence, f.Vp8.TL0Index-1
		}
		sequences[f.Layer] -= int64(f.GetPacketCount(frames.CutFewest))
	}
	for _, f := range cached {
		header := rtppacket.Header{SSRC: t.Layers[f.Layer].stream.ssrc, Timestamp: uint32(f.Timestamp)}
		header.PayloadType, _ = f.Codec.GetPayloadTypes()
		header.AddExtension(profile.ExtensionCached)
		f.Codec.NumberFrame(f, &numberings[f.Layer])
		packetCount := f.GetPacketCount(frames.CutFewest)
		for index := range packetCount {
			header.Sequence, header.Marker = uint16(sequences[f.Layer]), index == packetCount-1
			sequences[f.Layer]++
			packet := f.Codec.AppendHeader(nil, &header, nil, f, index, numberings[f.Layer])
			packets = append(packets, append(packet, f.GetPayload(frames.CutFewest, index)...))
		}
	}
	return packets
}

// GetScreenPicture identifies the latest picture of a screen. The result is zero if the track has had none.
func (t *Track) GetScreenPicture() (picture connection.ScreenPicture) {
	if t.Sender == nil || t.Sender.streams[1][0] == nil {
		return picture
	}
	for index := range picture.Timestamps {
		if position := &t.Layers[index].position; position.Clock != nil {
			picture.MemberID, picture.SSRC, picture.Timestamps[index] = t.ID.MemberID, t.Sender.streams[1][0].ssrc, uint32(position.Timestamp)
		}
	}
	return picture
}

// MayHaveLaterPicture reports whether the screen has a picture that follows picture, or cannot be compared with it.
func (t *Track) MayHaveLaterPicture(picture connection.ScreenPicture) bool {
	latest, isComparable := t.GetScreenPicture(), false
	for index, timestamp := range latest.Timestamps {
		if timestamp != 0 && picture.Timestamps[index] != 0 && latest.SSRC == picture.SSRC {
			if int32(timestamp-picture.Timestamps[index]) > 0 {
				return true
			}
			isComparable = true
		}
	}
	return !isComparable && latest != connection.ScreenPicture{}
}

// IsLatestPicture reports whether position is that of the latest frame of its layer, and no other layer has a later one.
func (t *Track) IsLatestPicture(position frames.Position) bool {
	return position.Layer < profile.ScreenLayerCount && position == t.Layers[position.Layer].position &&
		!t.LacksLastPicture(t.engine.Loop.Now(), position.Layer)
}
