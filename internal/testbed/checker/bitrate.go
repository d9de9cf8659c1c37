package checker

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
)

// Parameters of promise 4.
const (
	WindowLength = 2 * time.Second
	// MaxWindowRatio and MinWindowRatio bound a window's bytes over its integrated estimate.
	MaxWindowRatio = 1.1
	MinWindowRatio = 0.9

	// minEstimate is one audio stream with the headers of 50 packets a second, and some control traffic.
	minEstimate = 60 * bwe.Kbps

	windowMillis = int64(WindowLength / time.Millisecond)
	// Every window is checked, in steps of a millisecond; one in windowSampleMillis is recorded.
	windowSampleMillis = 500
	// reorderMillis is how long a packet waits for those that the node sent before it. A 16-bit send time can denote no longer delay.
	reorderMillis = 1 << 15
	// maxUnstampedAge is how long a packet without a send time waits for the next packet that has one.
	maxUnstampedAge = time.Second
)

// nodeTraffic is what one node sends to the participant in one epoch and session.
type nodeTraffic struct {
	epoch   profile.Epoch
	address netip.AddrPort
	// isCurrent means that no higher epoch has sent anything.
	isCurrent bool
	window    bitrateWindow
	// streams is indexed by the SSRC's offset within the epoch.
	streams []*tappedStream

	hasSequence, hasInvalidEstimate bool
	nextSequence                    uint16
	// gapCount counts the gaps in the transport-wide sequence, where packets were lost before the link.
	gapCount int
}

func (n *nodeTraffic) addPacket(packet *linkPacket, header *rtp.Header) {
	recorder := n.window.recorder
	if extension := header.GetExtension(profile.ExtensionTransportSequence); len(extension) >= 2 {
		sequence := binary.BigEndian.Uint16(extension)
		if !n.hasSequence {
			n.nextSequence = sequence - (sequence-1)%profile.TransportSequenceAlignment
		}
		missingCount := int16(sequence - n.nextSequence)
		if missingCount > 0 {
			n.gapCount++
			recorder.record.UnobservedPackets += int(missingCount)
		}
		if missingCount >= 0 {
			n.hasSequence, n.nextSequence = true, sequence+1
		}
	}
	extension := header.GetExtension(profile.ExtensionEstimate)
	if len(extension) != 4 {
		n.rejectEstimate(packet.at, "an RTP packet without its estimate")
		n.window.addUnstamped(packet.at, packet.ipSize)
		return
	}
	estimate := binary.BigEndian.Uint16(extension)
	if bwe.Bitrate(estimate)*profile.EstimateUnit < minEstimate {
		n.rejectEstimate(packet.at, fmt.Sprintf("an estimate of %d kbps, which does not cover one audio stream", estimate))
	}
	sample := recorder.getSample(packet.at)
	sample.EstimateKbps, sample.MaxEstimateKbps = estimate, max(sample.MaxEstimateKbps, estimate)
	n.window.addStamped(packet.at, packet.ipSize, estimate, binary.BigEndian.Uint16(extension[2:]))
}

// rejectEstimate reports the first invalid estimate of the node.
func (n *nodeTraffic) rejectEstimate(at time.Duration, description string) {
	if !n.hasInvalidEstimate {
		n.window.recorder.addViolation(PromiseBitrate, at, "node %s (epoch %d) sent %s", n.address, n.epoch, description)
	}
	n.hasInvalidEstimate = true
}

// bitrateWindow slides the window of promise 4 along the node's own clock, so that neither
// delay nor reordering between the node and the link can move a stamped packet into another window.
type bitrateWindow struct {
	recorder *Recorder
	node     *nodeTraffic

	// The send times count milliseconds from firstStamp, that of the first stamped packet to arrive.
	firstStamp uint16
	// newestSendTime is the highest of a stamped packet, and origin is the local time of send time 0, as that packet implies it.
	newestSendTime int64
	origin         time.Duration
	// currentSendTime is the highest of a packet that arrived while the node was current.
	currentSendTime int64
	unstamped       []unstampedPacket
	// pending holds the packets that are not in the ring yet, by send time. It is nil until the first estimate.
	pending []sentPacket

	// ring has one entry for each millisecond of the window. It is nil until a packet leaves pending.
	ring *[windowMillis]windowEntry
	// tick is the newest millisecond in the ring, counted from firstSendTime.
	tick, firstSendTime  int64
	estimate             uint16
	byteSum, estimateSum int64
	nextViolationTick    int64
}

type windowEntry struct {
	bytes    uint32
	estimate uint16
}

type unstampedPacket struct {
	at   time.Duration
	size int
}

type sentPacket struct {
	// origin is that of the bitrateWindow at the packet's arrival.
	origin   time.Duration
	sendTime int32
	// estimate is 0 for a packet without a send time.
	size, estimate uint16
}

func (w *bitrateWindow) getSendTime(at time.Duration) int64 { return (at - w.origin).Milliseconds() }

func (w *bitrateWindow) addStamped(at time.Duration, size int, estimate, stamp uint16) {
	if w.pending == nil {
		w.firstStamp, w.origin = stamp, at
	}
	expected := w.getSendTime(at)
	sendTime := expected + int64(int16(stamp-w.firstStamp-uint16(expected)))
	if sendTime >= w.newestSendTime {
		w.flushUnstamped(sendTime)
		w.newestSendTime, w.origin = sendTime, at-time.Duration(sendTime)*time.Millisecond
	}
	w.enqueuePacket(sendTime, size, estimate)
}

// addUnstamped counts a packet without a send time. Before the node's first
// estimate there is nothing to compare it with.
func (w *bitrateWindow) addUnstamped(at time.Duration, size int) {
	if w.pending == nil {
		return
	}
	if len(w.unstamped) > 0 && at-w.unstamped[0].at > maxUnstampedAge {
		w.flushUnstamped(w.getSendTime(at))
	}
	w.unstamped = append(w.unstamped, unstampedPacket{at, size})
}

func (w *bitrateWindow) flushUnstamped(maxSendTime int64) {
	for _, packet := range w.unstamped {
		w.enqueuePacket(min(w.getSendTime(packet.at), maxSendTime), packet.size, 0)
	}
	w.unstamped = w.unstamped[:0]
}

// enqueuePacket inserts a packet into pending, and counts those that are reorderMillis older.
func (w *bitrateWindow) enqueuePacket(sendTime int64, size int, estimate uint16) {
	if w.node.isCurrent {
		w.currentSendTime = max(w.currentSendTime, sendTime)
	}
	index := len(w.pending)
	for index > 0 && int64(w.pending[index-1].sendTime) > sendTime {
		index--
	}
	w.pending = slices.Insert(w.pending, index, sentPacket{w.origin, int32(sendTime), uint16(size), estimate})
	for int64(w.pending[0].sendTime) < sendTime-reorderMillis {
		w.countPacket(w.pending[0])
		w.pending = w.pending[1:]
	}
}

// countPacket advances the ring to the packet's send time, and adds the packet.
func (w *bitrateWindow) countPacket(packet sentPacket) {
	if w.ring == nil {
		w.ring, w.firstSendTime = new([windowMillis]windowEntry), int64(packet.sendTime)
	}
	w.advanceRing(int64(packet.sendTime)-w.firstSendTime, packet.origin)
	entry := &w.ring[w.tick%windowMillis]
	entry.bytes += uint32(packet.size)
	w.byteSum += int64(packet.size)
	if packet.estimate != 0 {
		w.estimateSum += int64(packet.estimate) - int64(entry.estimate)
		entry.estimate, w.estimate = packet.estimate, packet.estimate
	}
}

func (w *bitrateWindow) advanceRing(tick int64, origin time.Duration) {
	for w.tick < tick {
		w.checkWindow(origin)
		w.tick++
		entry := &w.ring[w.tick%windowMillis]
		w.byteSum -= int64(entry.bytes)
		w.estimateSum += int64(w.estimate) - int64(entry.estimate)
		*entry = windowEntry{estimate: w.estimate}
	}
}

// close checks the remaining windows. For a short term, the last extends past its last packet.
func (w *bitrateWindow) close() {
	if w.pending == nil {
		return
	}
	w.node.isCurrent = false
	w.flushUnstamped(w.getSendTime(w.recorder.getElapsed()))
	for _, packet := range w.pending {
		w.countPacket(packet)
	}
	w.advanceRing(max(w.tick+1, windowMillis), w.origin)
}

// checkWindow checks the window that ends with the current tick. Overrunning
// windows that overlap count as one violation.
func (w *bitrateWindow) checkWindow(origin time.Duration) {
	if w.tick < windowMillis-1 {
		return
	}
	record := &w.recorder.record
	sentBits, estimatedBits := float64(8*w.byteSum), float64(max(1, w.estimateSum*profile.EstimateUnit/1000))
	if sentBits > record.PeakWindowRatio*estimatedBits {
		record.PeakWindowRatio = sentBits / estimatedBits
	}
	isViolation := sentBits > MaxWindowRatio*estimatedBits && w.tick >= w.nextViolationTick
	isSample := w.tick%windowSampleMillis == windowSampleMillis-1 && w.firstSendTime+w.tick < w.currentSendTime
	if !isViolation && !isSample {
		return
	}
	window := Window{
		EndAt: origin + time.Duration(w.firstSendTime+w.tick+1)*time.Millisecond,
		Sent:  bwe.Bitrate(sentBits / WindowLength.Seconds()), Estimate: bwe.Bitrate(estimatedBits / WindowLength.Seconds()),
	}
	if isSample {
		record.Windows = append(record.Windows, window)
	}
	if isViolation {
		w.nextViolationTick = w.tick + windowMillis
		w.recorder.addViolation(PromiseBitrate, window.EndAt,
			"node %s (epoch %d) sent %d kbps in the %s up to this time, %.1f%% of its mean estimate of %d kbps (latest estimate %d kbps)",
			w.node.address, w.node.epoch, window.Sent/bwe.Kbps, WindowLength, 100*sentBits/estimatedBits, window.Estimate/bwe.Kbps, w.estimate)
	}
}
