package ingest

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/ingest/level"
	"github.com/curvato/steadycall/internal/media/nack"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// AudioHistorySize is the number of frames, 20 ms each, kept for redundancy and repair.
	AudioHistorySize = 32
	// Audio levels are in -dBov. Anything up to audibleLevel is forwarded.
	audibleLevel = 70
	silentLevel  = level.Silent
	// VoicePriority exceeds every loudness.
	VoicePriority = silentLevel + 1
	// HangoverTime keeps a source forwarded through the pauses within speech.
	HangoverTime = 500 * time.Millisecond
	// maxSustainedGap exceeds the longest packet, of 120 ms, and is well below the 400 ms between the frames of comfort noise.
	maxSustainedGap   = 170 * time.Millisecond
	maxAudioFrameSize = red.MaxBlockSize
	// For initialQueuePeriod every frame may have waited in a queue that is older than the first, which no estimate shows.
	initialQueuePeriod = time.Second
	// maxReportLag is how far a sender report's timestamp may trail the microphone's packets. A lower value
	// discards more reports behind a growing queue, and a higher one admits a larger error of lip sync.
	maxReportLag = 40 * time.Millisecond
)

// LoudnessMargin is in dB, and keeps sources of similar loudness from displacing each other.
const LoudnessMargin = 6

// Microphone is one audio source of a member. The sound of a screen is one that never has speech.
type Microphone struct {
	incomingStream

	uplink                *Uplink
	sink                  AudioSink
	IsPublished, IsScreen bool

	// Loudness is the smoothed level in dB above silence, as of AudibleTime.
	Loudness    float64
	AudibleTime eventloop.Time
	// sustainedTime is that of the latest speech, or of other sound that closely followed some.
	sustainedTime eventloop.Time
	// SpeechStart and SpeechTime bound the current or latest spell of speech.
	SpeechStart eventloop.Time
	SpeechTime  eventloop.Time
	levels      level.Range
	IsListed    bool
	// IsSilent means that the latest packet had no speech. It is false before the first packet.
	IsSilent bool
	// delay is the time from the capture of the latest frame until it was handled, and SpeechDelay that of the latest speech.
	delay, SpeechDelay time.Duration
	firstFrameTime     eventloop.Time
	// duplicatedSequence is the latest packet that was requested in advance.
	duplicatedSequence int64
	// PacketTime is the arrival of the newest packet, or 0, and packetTimestamp its RTP timestamp.
	packetTime      eventloop.Time
	packetTimestamp uint32
	lacksSendTime   bool
	stall           captureStall

	frames [AudioHistorySize]AudioFrame
}

// AudioFrame is one Opus frame, with its unwrapped sequence number and timestamp.
type AudioFrame struct {
	Sequence    int64
	Timestamp   int64
	CaptureTime eventloop.Time
	HasMarker   bool
	// isQuiet marks silence and comfort noise, which a recording may lack.
	isQuiet bool
	Data    []byte
}

func (m *Microphone) bindSSRC(ssrc uint32) {
	m.close()
	m.incomingStream = newIncomingStream(m.uplink, ssrc, profile.AudioClockRate, 300*time.Millisecond)
	m.packetTime, m.stall = 0, captureStall{}
	clear(m.frames[:])
}

// close detaches the source from every audio slot.
func (m *Microphone) close() {
	if m.AudibleTime == 0 {
		return
	}
	m.sink.RemoveSource(m)
}

func (m *Microphone) handlePacket(now eventloop.Time, packet *rtppacket.Packet) error {
	engine := m.uplink.engine
	m.stats.HandlePacket(now, packet.Sequence, packet.Timestamp, profile.AudioClockRate)
	highest := m.sequences.GetHighest()
	sequence := m.sequences.UnwrapSequence(packet.Sequence)
	if highest != 0 && sequence > highest+1 {
		m.uplink.client.SizeLimits.Uplink.RecordRandomLoss(now)
	}
	if sequence > highest {
		m.packetTime, m.packetTimestamp = engine.Loop.GetArrivalTime(), packet.Timestamp
		m.lacksSendTime = !packet.HasExtension(profile.ExtensionAbsoluteSendTime)
	}
	timestamp := m.Clock.HandlePacket(m.uplink.GetSendTime(now), packet.Timestamp)
	if sequence > highest {
		m.followCaptureStall(now, packet, timestamp)
	}
	blocks := engine.redBlocks[:0]
	if packet.PayloadType == profile.PayloadTypeAudioRED && len(packet.Payload) > 0 {
		var err error
		if blocks, err = red.ParseBlocks(blocks, packet.Payload); err != nil {
			return err
		}
	} else {
		blocks = append(blocks, red.Block{PayloadType: packet.PayloadType, Data: packet.Payload})
		if m.IsScreen && packet.PayloadType == profile.PayloadTypeScreenAudio {
			blocks[0].PayloadType = profile.PayloadTypeOpus
		}
	}
	engine.redBlocks = blocks
	m.updateLevel(now, packet)
	for index, block := range blocks {
		// A redundant block repeats one of the immediately preceding packets.
		blockSequence := sequence - int64(len(blocks)-1-index)
		// A lost packet whose own frame is recovered here stays requested if it holds the copy of a missing frame.
		holdsMissingFrame := m.uplink.client.Config.Capabilities.HasFallback && blockSequence < sequence && m.GetFrame(blockSequence-1) == nil
		if !holdsMissingFrame && m.missing.HandlePacket(now, blockSequence) == nack.AfterGap {
			m.uplink.hasNewLoss = true
		}
		if len(block.Data) == 0 {
			continue
		}
		if block.PayloadType != profile.PayloadTypeOpus || len(block.Data) > maxAudioFrameSize {
			return errUnknownPayloadType
		}
		m.handleFrame(now, blockSequence, timestamp-int64(block.TimestampOffset), packet.Marker && blockSequence == sequence, block.Data)
	}
	return nil
}

// isConsistentReport reports whether a sender report's timestamp has advanced since the newest packet as time has.
// While Chromium sends no audio, the timestamps of its reports run slow, and those of its later packets do not.
func (m *Microphone) isConsistentReport(timestamp uint32) bool {
	advance := rtppacket.ConvertToDuration(int64(int32(timestamp-m.packetTimestamp)), profile.AudioClockRate)
	return m.packetTime != 0 && m.uplink.engine.Loop.GetArrivalTime().Sub(m.packetTime)-advance <= maxReportLag
}

func (m *Microphone) handleFrame(now eventloop.Time, sequence, timestamp int64, hasMarker bool, data []byte) {
	stored := &m.frames[sequence%AudioHistorySize]
	if sequence <= stored.Sequence || !m.IsPublished {
		return
	}
	*stored = AudioFrame{sequence, timestamp, m.Clock.GetCaptureTime(timestamp), hasMarker, now.Sub(m.sustainedTime) > maxSustainedGap, append(stored.Data[:0], data...)}
	m.measureDelay(now, stored)
	if m.IsAudible(now) {
		m.sink.HandleFrame(now, m, stored)
	}
}

func (m *Microphone) measureDelay(now eventloop.Time, f *AudioFrame) {
	if m.IsSilent && f.Sequence < m.sequences.GetHighest() {
		// A repair in a silence is 400 ms older than the packet that showed its loss, and says nothing about the path.
		return
	}
	m.delay = max(now.Sub(f.CaptureTime), now.Sub(m.uplink.engine.Loop.GetArrivalTime()))
	if !m.Clock.HasReport {
		// The capture time rests on the microphone's own packets, all of which may have queued behind the first video.
		m.delay = m.GetPresentDelay()
	}
	m.firstFrameTime = cmp.Or(m.firstFrameTime, now)
	if !m.IsSilent {
		m.SpeechDelay = m.delay + m.GetSpeechMargin()
	}
}

// GetSpeechMargin returns the part of SpeechDelay that is not measured.
func (m *Microphone) GetSpeechMargin() time.Duration {
	if m.SpeechTime.Sub(m.firstFrameTime) < initialQueuePeriod {
		return beacon.MaxSpeechError
	}
	return 0
}

// GetPresentDelay returns how old a frame would be that arrived now. The latest one of a silence may be 400 ms old.
func (m *Microphone) GetPresentDelay() time.Duration {
	return max(m.delay, m.uplink.downlink.Estimator.GetMinRTT()/2+m.uplink.steering.estimator.GetQueueDelay())
}

// GetHighestSequence returns the sequence number of the newest packet, or 0.
func (m *Microphone) GetHighestSequence() int64 { return m.sequences.GetHighest() }

// GetFrame returns nil for a frame that is missing or too old.
func (m *Microphone) GetFrame(sequence int64) *AudioFrame {
	if stored := &m.frames[sequence%AudioHistorySize]; stored.Sequence == sequence {
		return stored
	}
	return nil
}

func (m *Microphone) updateLevel(now eventloop.Time, packet *rtppacket.Packet) {
	level := packet.AudioLevel
	if !packet.HasExtension(profile.ExtensionAudioLevel) {
		level = profile.SpeechLevel
	}
	m.levels.AddSample(now, level)
	m.IsSilent = level > profile.SpeechLevel || m.IsScreen
	if !m.IsPublished || level > audibleLevel {
		return
	}
	if level <= profile.SpeechLevel || now.Sub(m.AudibleTime) < maxSustainedGap {
		m.sustainedTime = now
	}
	loudness, previous := float64(silentLevel-level), m.GetLoudness(now)
	m.Loudness, m.AudibleTime = max(loudness, previous+(loudness-previous)/16), now
	if !m.IsSilent {
		if now.Sub(m.SpeechTime) > HangoverTime {
			m.SpeechStart = now
		}
		m.SpeechTime = now
		m.sink.HandleSpeech(m)
	}
}

// IsAudible reports whether the source is forwarded, which includes the pauses within speech.
func (m *Microphone) IsAudible(now eventloop.Time) bool { return now.Sub(m.AudibleTime) < HangoverTime }

// IsSustained is IsAudible, except for single frames below the level of speech, such as comfort noise.
func (m *Microphone) IsSustained(now eventloop.Time) bool {
	return now.Sub(m.sustainedTime) < HangoverTime
}

// IsActive reports whether the source has been audible within the last few packets.
func (m *Microphone) IsActive(now eventloop.Time) bool {
	return now.Sub(m.AudibleTime) < 200*time.Millisecond
}

// GetPriority ranks a voice above steady noise, and otherwise goes by loudness.
func (m *Microphone) GetPriority(now eventloop.Time) float64 {
	if now.Sub(m.SpeechTime) <= HangoverTime && !m.levels.IsSteady() {
		return VoicePriority + m.GetLoudness(now)
	}
	return m.GetLoudness(now)
}

// GetLoudness fades by 1 dB for each 5 ms that the source is silent beyond a few lost packets.
func (m *Microphone) GetLoudness(now eventloop.Time) float64 {
	silence := max(now.Sub(m.AudibleTime)-60*time.Millisecond, 0)
	return max(m.Loudness-float64(silence)/float64(5*time.Millisecond), 0)
}

// GetMemberID returns the member that speaks.
func (m *Microphone) GetMemberID() protocol.MemberID { return m.uplink.client.Config.MemberID }

// IsSteady reports whether the recent levels vary too little to be a voice.
func (m *Microphone) IsSteady() bool { return m.levels.IsSteady() }

// HasMissingFrames reports whether a lost frame may still be repaired.
func (m *Microphone) HasMissingFrames() bool { return m.missing.GetMissingCount() > 0 }
