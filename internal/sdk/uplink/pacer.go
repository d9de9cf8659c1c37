package uplink

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The pacer's constants are libwebrtc's.
const (
	pacingFactor = 1.1
	// initialPacingFactor applies until the first transport feedback.
	initialPacingFactor = 2.5
	// The pacer sends burstDuration of data at once, and then waits until it has drained.
	burstDuration   = 40 * time.Millisecond
	maxDebtDuration = 500 * time.Millisecond
	// The pacer exceeds its rate to keep the average wait within maxQueueDuration.
	maxQueueDuration     = 2 * time.Second
	paddingBurstDuration = 5 * time.Millisecond
	probeBurstDuration   = 2 * time.Millisecond
	// probeTimeout discards a probe that found no video stream to run on.
	probeTimeout = 5 * time.Second
)

type packetReference struct {
	stream   *stream
	sequence int64
}

type probeProgress struct {
	bwe.Probe
	creationTime, startTime eventloop.Time
	byteCount, packetCount  int
}

func (p *probeProgress) getDueTime() eventloop.Time {
	return p.startTime.Add(p.Bitrate.GetDuration(p.byteCount))
}

// pacer spaces video packets. Retransmissions go first, then the streams in
// turn, then padding. Audio bypasses the queue but counts against the rate.
type pacer struct {
	sender *Sender
	timer  *eventloop.Timer
	// mediaBitrate is baseBitrate, raised if the queue needs it.
	baseBitrate, mediaBitrate, paddingBitrate bwe.Bitrate
	// The debts are the bytes sent ahead of each rate as of debtTime.
	mediaDebt, paddingDebt float64
	debtTime               eventloop.Time

	retransmissions ring[packetReference]
	// queuedCount, queuedSize and queueTimeSum cover first transmissions.
	queuedCount, queuedSize int
	queueTimeSum            time.Duration
	streamIndex             int
	// paddingStream is the stream that last sent video.
	paddingStream *stream

	probes ring[probeProgress]
	// sendingProbeID is not 0 while the pacer sends the packets of that probe.
	sendingProbeID int
}

func (p *pacer) setBitrates(base, padding bwe.Bitrate) {
	p.drainDebts()
	hasPaddingStarted := p.paddingBitrate == 0 && padding != 0
	p.baseBitrate, p.paddingBitrate = base, padding
	p.updateMediaBitrate()
	if hasPaddingStarted {
		p.scheduleSend()
	}
}

func (p *pacer) updateMediaBitrate() {
	p.mediaBitrate = p.baseBitrate
	if p.queuedCount > 0 {
		averageWait := p.sender.loop.Now().Sub(p.sender.startTime) - p.queueTimeSum/time.Duration(p.queuedCount)
		p.mediaBitrate = max(p.baseBitrate, bwe.ComputeBitrate(p.queuedSize, max(maxQueueDuration-averageWait, time.Millisecond)))
	}
}

func (p *pacer) isOverloaded() bool {
	return p.baseBitrate.GetDuration(p.queuedSize) > maxQueueDuration
}

func convertToBytes(bitrate bwe.Bitrate, duration time.Duration) float64 {
	return float64(bitrate) * float64(duration) * (1.0 / 8 / float64(time.Second))
}

func (p *pacer) drainDebts() {
	now := p.sender.loop.Now()
	elapsed := now.Sub(p.debtTime)
	p.mediaDebt = max(p.mediaDebt-convertToBytes(p.mediaBitrate, elapsed), 0)
	p.paddingDebt = max(p.paddingDebt-convertToBytes(p.paddingBitrate, elapsed), 0)
	p.debtTime = now
}

func (p *pacer) addDebt(size int) {
	p.drainDebts()
	p.mediaDebt = min(p.mediaDebt+float64(size), convertToBytes(p.mediaBitrate, maxDebtDuration))
	p.paddingDebt = min(p.paddingDebt+float64(size), convertToBytes(p.paddingBitrate, maxDebtDuration))
}

// countQueued adds a packet to the queue statistics, or removes it if sign is -1.
func (p *pacer) countQueued(packet *storedPacket, sign int) {
	p.queuedCount += sign
	p.queuedSize += sign * (packet.getPayloadSize() + p.sender.config.PacketOverhead)
	p.queueTimeSum += time.Duration(sign) * packet.updateTime.Sub(p.sender.startTime)
}

// discardPackets removes the stream's queued packets. They have no sequence numbers yet, so this leaves no gap.
func (p *pacer) discardPackets(stream *stream) {
	for ; stream.packets.end > stream.nextToSend; stream.packets.end-- {
		p.countQueued(stream.packets.get(stream.packets.end-1), -1)
	}
	stream.protection.Reset()
	queue := &p.retransmissions
	end := queue.start
	for index := queue.start; index < queue.end; index++ {
		if entry := *queue.get(index); entry.stream == stream {
			stream.packets.get(entry.sequence).isRetransmissionQueued = false
		} else {
			*queue.get(end) = entry
			end++
		}
	}
	queue.end = end
	if p.paddingStream == stream && stream.source.layers[0].stream.isRunning {
		p.paddingStream = stream.source.layers[0].stream
	}
}

func (p *pacer) addProbe(probe bwe.Probe) {
	*p.probes.push() = probeProgress{Probe: probe, creationTime: p.sender.loop.Now()}
}

// scheduleSend makes the pacer run once the current event has queued all its packets.
func (p *pacer) scheduleSend() {
	if !p.sender.isClosed {
		p.timer.SetNoLaterThan(p.sender.loop.Now())
	}
}

func (p *pacer) hasQueuedPacket() bool { return p.queuedCount > 0 || p.retransmissions.getLength() > 0 }

func (p *pacer) sendDuePackets() {
	p.drainDebts()
	p.updateMediaBitrate()
	if p.sendProbes() {
		return
	}
	for p.hasQueuedPacket() && p.mediaDebt <= convertToBytes(p.mediaBitrate, burstDuration) {
		p.sendNextPacket()
	}
	canPad := !p.hasQueuedPacket() && p.paddingBitrate > 0 && p.paddingStream != nil
	if canPad && p.mediaDebt < 1 && p.paddingDebt < 1 {
		for remaining := max(p.paddingBitrate.GetBytes(paddingBurstDuration), 1); remaining > 0; {
			remaining -= p.sender.sendPadding(p.paddingStream, remaining)
		}
	}
	delay := p.mediaBitrate.GetDuration(int(p.mediaDebt) + 1)
	if canPad {
		p.timer.SetAfter(max(delay, p.paddingBitrate.GetDuration(int(p.paddingDebt)+1)))
	} else if p.hasQueuedPacket() {
		p.timer.SetAfter(delay)
	}
}

// sendProbes reports whether a probe is in progress, in which case it has set the timer.
// A probe starts only when there is video to send.
func (p *pacer) sendProbes() bool {
	now := p.sender.loop.Now()
	for ; p.probes.getLength() > 0; p.probes.start++ {
		probe := p.probes.get(p.probes.start)
		if probe.startTime == 0 {
			if now.Sub(probe.creationTime) > probeTimeout {
				continue
			}
			if !p.hasQueuedPacket() {
				return false
			}
			probe.startTime = now
		}
		if probe.getDueTime() <= now {
			if probe.byteCount >= probe.MinBytes && probe.packetCount >= probe.MinPackets {
				p.startNextProbe()
				continue
			}
			p.sendProbeBurst(probe)
		}
		p.timer.SetAt(probe.getDueTime())
		return true
	}
	return false
}

// startNextProbe lets a queued probe follow the current one directly.
func (p *pacer) startNextProbe() {
	if p.probes.getLength() > 1 {
		p.probes.get(p.probes.start + 1).startTime = p.sender.loop.Now()
	}
}

func (p *pacer) sendProbeBurst(probe *probeProgress) {
	p.sendingProbeID = probe.ID
	target := probe.byteCount + max(probe.Bitrate.GetBytes(probeBurstDuration), 1)
	for probe.byteCount < target {
		if p.hasQueuedPacket() {
			probe.byteCount += p.sendNextPacket()
		} else {
			probe.byteCount += p.sender.sendPadding(p.paddingStream, target-probe.byteCount)
		}
	}
	probe.packetCount++
	p.sendingProbeID = 0
}

// sendNextPacket sends one queued packet and returns its size on the link.
func (p *pacer) sendNextPacket() int {
	if p.retransmissions.getLength() > 0 {
		next := *p.retransmissions.get(p.retransmissions.start)
		p.retransmissions.start++
		packet := next.stream.packets.get(next.sequence)
		packet.isRetransmissionQueued, packet.isRetransmitted, packet.updateTime = false, true, p.sender.loop.Now()
		size := p.sender.sendRTX(next.stream, next.sequence)
		next.stream.source.countBytes(size, packet.getPayloadSize(), true)
		return size
	}
	for {
		p.streamIndex = (p.streamIndex + 1) % len(p.sender.streams)
		if stream := p.sender.streams[p.streamIndex]; stream.nextToSend < stream.packets.end {
			p.countQueued(stream.packets.get(stream.nextToSend), -1)
			p.paddingStream = stream
			return p.sender.sendQueuedPacket(stream)
		}
	}
}
