package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// replayCheckDuration ends the check of send times, which a client's suspended clock would fail.
// The client's first packets have raised the SRTP indexes by then.
const replayCheckDuration = time.Second

// maxAudioInterval exceeds the 400 ms between the packets of a silence. The timestamps of a stream that has been idle for longer
// may have stopped, and its replicated SRTP index refuses all its earlier packets.
const maxAudioInterval = time.Second

// replayRange holds the send times of the packets that the previous owner may have accepted after its last replica.
type replayRange struct {
	// firstSendTime and length are in the units of the absolute send time.
	firstSendTime, length uint32
	// audio has the timestamps of the audio streams that lack that extension.
	audio []timestampRange
	// expiryTime is 0 if the range is unknown.
	expiryTime eventloop.Time
}

type timestampRange struct{ ssrc, first, length uint32 }

// newReplayRange ends the range at a packet that would arrive at takeoverTime, so a packet that was sent later is never in it.
func newReplayRange(takeoverTime eventloop.Time, replica *connection.Replica) (sent replayRange) {
	getAge := func(arrivalTime eventloop.Time) (age time.Duration, isKnown bool) {
		age = takeoverTime.Sub(arrivalTime)
		return age, arrivalTime != 0 && age >= 0 && age <= sendTimePeriod/2
	}
	if age, isKnown := getAge(replica.LatestArrivalTime); isKnown {
		sent.firstSendTime, sent.length = replica.LatestSendTime, uint32(rtppacket.ConvertToTicks(age, sendTimeRate))
	}
	for _, anchor := range replica.AudioArrivals {
		if age, isKnown := getAge(anchor.Time); isKnown {
			sent.audio = append(sent.audio, timestampRange{anchor.SSRC, anchor.Timestamp, uint32(rtppacket.ConvertToTicks(age, profile.AudioClockRate))})
		}
	}
	sent.expiryTime = takeoverTime.Add(replayCheckDuration)
	return sent
}

// ExtendReplayRange moves the takeover of the range to now, when the client has stopped sending to the previous owner.
func (u *Uplink) ExtendReplayRange(replica *connection.Replica) {
	u.replayRange = newReplayRange(u.engine.Loop.Now(), replica)
}

// listAudioArrivals returns the newest packet of each running audio stream that lacks the absolute send time, as Firefox's do.
func (u *Uplink) listAudioArrivals(now eventloop.Time) (arrivals []connection.ClockAnchor) {
	for _, source := range []*Microphone{&u.Microphone, u.ScreenAudio} {
		if source != nil && source.lacksSendTime && source.packetTime != 0 && now.Sub(source.packetTime) < maxAudioInterval {
			arrivals = append(arrivals, connection.ClockAnchor{SSRC: source.ssrc, Timestamp: source.packetTimestamp, Time: source.packetTime})
		}
	}
	return arrivals
}

// WasSentBeforeTakeover reports whether an SRTP packet may be a copy of one that the previous owner accepted.
// Call it before decryption, which would start the stream's replay window at that packet.
func (u *Uplink) WasSentBeforeTakeover(data []byte) bool {
	const sendTimeMask = 1<<24 - 1
	sent, packet := &u.replayRange, &u.engine.packet
	if u.engine.Loop.Now() >= sent.expiryTime || packet.ParseHeader(data) != nil {
		return false
	}
	if packet.HasExtension(profile.ExtensionAbsoluteSendTime) {
		return sent.length > 0 && (packet.AbsoluteSendTime-sent.firstSendTime)&sendTimeMask <= sent.length
	}
	return slices.ContainsFunc(sent.audio, func(audio timestampRange) bool {
		return audio.ssrc == packet.SSRC && packet.Timestamp-audio.first <= audio.length
	})
}
