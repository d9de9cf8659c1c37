package uplink

import (
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

type audioSource struct {
	stream      *stream
	isPublished bool
	wasVoice    bool
	// previousFrame is repeated in the next packet if RED is enabled.
	previousFrame     []byte
	previousTimestamp uint32
}

// getAudioSource adds the screen's stream at its first use.
func (s *Sender) getAudioSource(isScreen bool) *audioSource {
	if !isScreen {
		return &s.audio
	}
	if s.screenAudio.stream == nil {
		s.screenAudio.stream = s.addStream(profile.ScreenIndex, profile.AudioClockRate)
	}
	return &s.screenAudio
}

// SendAudio sends a frame at once.
func (s *Sender) SendAudio(frame *AudioFrame) {
	audio := s.getAudioSource(frame.IsScreen)
	stream, hasRED := audio.stream, s.config.HasAudioRED && !frame.IsScreen
	header := s.newHeader(stream, false)
	header.Sequence, header.Timestamp = uint16(stream.nextToSend), s.getTimestamp(stream, frame.CaptureTime)
	header.PayloadType, header.Marker = profile.PayloadTypeOpus, frame.IsVoice && !audio.wasVoice
	header.AudioLevel, header.IsVoice = frame.Level, frame.IsVoice
	header.AddExtension(profile.ExtensionAudioLevel)
	if hasRED {
		header.PayloadType = profile.PayloadTypeAudioRED
	} else if frame.IsScreen {
		header.PayloadType = profile.PayloadTypeScreenAudio
	}
	if s.config.OmitsAudioTransportSequence {
		header.RemoveExtension(profile.ExtensionTransportSequence)
	}
	packet := s.pushPacket(stream, header.Timestamp)
	packet.head = header.Append(packet.head)
	headerSize := len(packet.head)
	if hasRED {
		packet.head = audio.appendRedundancy(packet.head, header.Timestamp, frame.Data)
	}
	packet.head = append(packet.head, frame.Data...)
	audio.wasVoice, stream.latency = frame.IsVoice, s.loop.Now().Sub(frame.CaptureTime)
	stream.nextToSend++
	stream.countPacket(len(packet.head) - headerSize)
	if s.config.OmitsAudioTransportSequence {
		s.sendUntracked(packet.head)
	} else {
		s.sendPacket(packet.head)
	}
}

// AdvanceAudioClock adds step to the RTP timestamp of every capture time, and makes a sender report due.
func (s *Sender) AdvanceAudioClock(step time.Duration, isScreen bool) {
	stream := s.getAudioSource(isScreen).stream
	stream.timestampOffset += uint32(rtppacket.ConvertToTicks(step, stream.clockRate))
	stream.nextReportTime = s.loop.Now()
}

// appendRedundancy appends the RED prefix for frame, with one copy of the previous frame if it fits.
func (a *audioSource) appendRedundancy(buffer []byte, timestamp uint32, frame []byte) []byte {
	offset, size := timestamp-a.previousTimestamp, len(a.previousFrame)
	totalSize := len(buffer) + red.RedundantHeaderSize + red.PrimaryHeaderSize + size + len(frame)
	if size == 0 || size > red.MaxBlockSize || offset > red.MaxTimestampOffset || totalSize > maxPacketSize {
		buffer = red.AppendPrefix(buffer, profile.PayloadTypeOpus)
	} else {
		buffer = red.AppendPrefix(buffer, profile.PayloadTypeOpus,
			red.Block{PayloadType: profile.PayloadTypeOpus, TimestampOffset: uint16(offset), Data: a.previousFrame})
	}
	a.previousFrame, a.previousTimestamp = append(a.previousFrame[:0], frame...), timestamp
	return buffer
}
