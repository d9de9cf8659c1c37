package checker

import (
	"encoding/binary"
	"fmt"
	"net/netip"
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
	recorder.getSample(packet.at).EstimateKbps = estimate
	n.window.addStamped(packet.at, packet.ipSize, estimate, binary.BigEndian.Uint16(extension[2:]))
}

// rejectEstimate reports the first invalid estimate of the node.
func (n *nodeTraffic) rejectEstimate(at time.Duration, description string) {
	if !n.hasInvalidEstimate {
		n.window.recorder.addViolation(PromiseBitrate, at, "node %s (epoch %d) sent %s", n.address, n.epoch, description)
	}
	n.hasInvalidEstimate = true
}

// bitrateWindow slides the window of promise 4 along the node's own clock, so
// that a delay between the node and the link cannot bunch packets into it.
type bitrateWindow struct {
	recorder *Recorder
	node     *nodeTraffic
	// ring has one entry for each millisecond of the window. It is nil until the first estimate.
	ring *[windowMillis]windowEntry
	// tick is the newest millisecond in the ring, counted from the first estimate.
	tick                 int64
	estimate             uint16
	byteSum, estimateSum int64
	nextViolationTick    int64
	firstStamp           uint16
	// origin is the local time of tick 0, as the latest stamped packet implies it.
	origin    time.Duration
	unstamped []unstampedPacket
}

type windowEntry struct {
	bytes    uint32
	estimate uint16
}

type unstampedPacket struct {
	at   time.Duration
	size int
}

func (w *bitrateWindow) getTick(at time.Duration) int64 { return (at - w.origin).Milliseconds() }

func (w *bitrateWindow) addStamped(at time.Duration, size int, estimate, stamp uint16) {
	if w.ring == nil {
		w.ring, w.firstStamp, w.origin = new([windowMillis]windowEntry), stamp, at
	}
	expected := w.getTick(at)
	tick := expected + int64(int16(stamp-w.firstStamp-uint16(expected)))
	w.flushUnstamped(tick)
	w.origin = at - time.Duration(tick)*time.Millisecond
	w.addBytes(tick, size)
	entry := &w.ring[w.tick%windowMillis]
	w.estimateSum += int64(estimate) - int64(entry.estimate)
	entry.estimate, w.estimate = estimate, estimate
}

// addUnstamped counts a packet without a send time. Before the node's first
// estimate there is nothing to compare it with.
func (w *bitrateWindow) addUnstamped(at time.Duration, size int) {
	if w.ring == nil {
		return
	}
	if len(w.unstamped) > 0 && at-w.unstamped[0].at > maxUnstampedAge {
		w.flushUnstamped(w.getTick(at))
	}
	w.unstamped = append(w.unstamped, unstampedPacket{at, size})
}

func (w *bitrateWindow) flushUnstamped(maxTick int64) {
	for _, packet := range w.unstamped {
		w.addBytes(min(w.getTick(packet.at), maxTick), packet.size)
	}
	w.unstamped = w.unstamped[:0]
}

func (w *bitrateWindow) addBytes(tick int64, size int) {
	for w.tick < tick {
		w.checkWindow()
		w.tick++
		entry := &w.ring[w.tick%windowMillis]
		w.byteSum -= int64(entry.bytes)
		w.estimateSum += int64(w.estimate) - int64(entry.estimate)
		*entry = windowEntry{estimate: w.estimate}
	}
	w.ring[w.tick%windowMillis].bytes += uint32(size)
	w.byteSum += int64(size)
}

// close checks the last window, which for a short term extends past its last packet.
func (w *bitrateWindow) close() {
	if w.ring == nil {
		return
	}
	w.node.isCurrent = false
	w.flushUnstamped(w.getTick(w.recorder.getElapsed()))
	w.addBytes(max(w.tick+1, windowMillis), 0)
}

// checkWindow checks the window that ends with the current tick. Overrunning
// windows that overlap count as one violation.
func (w *bitrateWindow) checkWindow() {
	if w.tick < windowMillis-1 {
		return
	}
	record := &w.recorder.record
	sentBits, estimatedBits := float64(8*w.byteSum), float64(max(1, w.estimateSum*profile.EstimateUnit/1000))
	if sentBits > record.PeakWindowRatio*estimatedBits {
		record.PeakWindowRatio = sentBits / estimatedBits
	}
	isViolation := sentBits > MaxWindowRatio*estimatedBits && w.tick >= w.nextViolationTick
	isSample := w.tick%windowSampleMillis == windowSampleMillis-1 && w.node.isCurrent
	if !isViolation && !isSample {
		return
	}
	window := Window{
		EndAt: w.origin + time.Duration(w.tick+1)*time.Millisecond,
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
