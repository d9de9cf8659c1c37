package downlink

import (
	"time"

	"github.com/curvato/steadycall/internal/media/nack"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxAudioRepairDelay stands for the depth of NetEq's buffer: a packet is
	// requested only while its retransmission could arrive within it.
	maxAudioRepairDelay = 300 * time.Millisecond
	maxMissingAudio     = 250
	// Duplicates are detected for audioHistoryLength frames of minAudioFrameTicks (10 ms).
	audioHistoryLength = 128
	minAudioFrameTicks = profile.AudioClockRate / 100
)

type audioSlot struct {
	stream
	timestamps rtppacket.Unwrapper
	delivered  [audioHistoryLength]int64
	blocks     []red.Block
}

func newAudioSlot(r *Receiver, index int) *audioSlot {
	return &audioSlot{stream: stream{receiver: r, index: index, ssrc: r.epoch.GetAudioSSRC(index), clockRate: profile.AudioClockRate}}
}

func (a *audioSlot) handlePacket(packet *rtppacket.Packet) {
	r := a.receiver
	sequence := a.stats.HandlePacket(r.loop.Now(), packet.Sequence, packet.Timestamp, a.clockRate)
	if r.config.Capabilities.HasAudioNACK {
		// Like NetEq, the slot sends requests only when a packet arrives.
		rtt := r.uplink.GetRTT()
		a.missing.Config = nack.Config{
			RetryInterval: 5*time.Millisecond + rtt*3/2, MaxAge: maxAudioRepairDelay - rtt,
			MaxRequestCount: maxNACKCount, MaxMissingCount: maxMissingAudio,
		}
		a.missing.HandlePacket(r.loop.Now(), sequence)
		a.sendDueNACKs()
	}
	switch {
	case packet.PayloadType == profile.PayloadTypeOpus:
		a.deliverFrame(packet, packet.Sequence, packet.Timestamp, packet.Payload)
	case packet.PayloadType == profile.PayloadTypeAudioRED && r.config.Capabilities.HasAudioRED:
		blocks, err := red.ParseBlocks(a.blocks[:0], packet.Payload)
		if err != nil {
			return
		}
		a.blocks = blocks
		for index, block := range blocks {
			if block.PayloadType == profile.PayloadTypeOpus {
				a.deliverFrame(packet, packet.Sequence-uint16(len(blocks)-1-index), packet.Timestamp-uint32(block.TimestampOffset), block.Data)
			}
		}
	}
}

func (a *audioSlot) deliverFrame(packet *rtppacket.Packet, sequence uint16, timestamp uint32, data []byte) {
	r := a.receiver
	unwrapped := a.timestamps.UnwrapTimestamp(timestamp)
	entry := &a.delivered[unwrapped/minAudioFrameTicks%audioHistoryLength]
	isExpired := *entry-unwrapped >= minAudioFrameTicks
	if *entry == unwrapped || isExpired || len(data) == 0 {
		return
	}
	*entry = unwrapped
	if r.config.HandleAudioFrame == nil {
		return
	}
	r.audioFrame = AudioFrame{
		Slot: a.index, MemberID: protocol.MemberID(packet.CSRC), IsScreen: packet.IsScreenAudio,
		Sequence: sequence, Timestamp: timestamp, CaptureTime: a.getCaptureTime(timestamp), Data: data,
	}
	r.config.HandleAudioFrame(&r.audioFrame)
}
