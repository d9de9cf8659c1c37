package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	tickLength     = 5 * time.Millisecond
	maxPayload     = 1130
	packetOverhead = 70
	// burstSpacing separates the copies of a packet, so that one loss burst takes fewer of them.
	burstSpacing = 10 * time.Millisecond
)

// The priorities of the pacer.
const (
	priorityAudio = iota
	priorityBase
	priorityUpper
	priorityCount
)

// frame is one audio or video frame on one hop.
type frame struct {
	captureAt   time.Duration
	size, layer int
	priority    int
	// reference is nil for audio and keyframes.
	reference *frame
	// arrivals holds the earliest arrival of each packet.
	arrivals []time.Duration
	// sourceCount is how many of the packets an ideal erasure code needs.
	sourceCount int
	decodableAt time.Duration
	isAbandoned bool
}

func (f *frame) getCompleteAt() time.Duration {
	var buffer [128]time.Duration
	arrivals := append(buffer[:0], f.arrivals...)
	slices.Sort(arrivals)
	return arrivals[f.sourceCount-1]
}

// getDecodableAt returns when the frame and its references have arrived, as far as the packets sent so far decide it.
func (f *frame) getDecodableAt(now time.Duration) time.Duration {
	if f.decodableAt != 0 {
		return f.decodableAt
	}
	at := f.getCompleteAt()
	if f.reference != nil && at <= now {
		at = max(at, f.reference.getDecodableAt(now))
	}
	if at <= now {
		f.decodableAt, f.reference = at, nil
	}
	return at
}

type packet struct {
	frame   *frame
	index   int
	readyAt time.Duration
	isCopy  bool
	// isResend doubles the packet, because its first transmission was lost.
	isResend bool
}

// hop is one link with a sender that learns its rate, and each packet's fate, one round trip late.
type hop struct {
	link      *scenario.Link
	random    *rand.Rand
	deadline  time.Duration
	drainedAt time.Duration
	isInBurst bool
	tokens    int
	queues    [priorityCount][]packet
}

func (h *hop) getKnownRate(now time.Duration) bwe.Bitrate {
	return h.link.Rate.GetRate(now - 2*h.link.Delay)
}

func (h *hop) addFrame(now time.Duration, frame *frame, copyCount int) {
	frame.sourceCount = (frame.size + maxPayload - 1) / maxPayload
	packetCount := frame.sourceCount
	if frame.priority == priorityBase && h.link.Loss > 0 && *fecShare > 0 {
		// Small frames are cut into more packets, so that a repair packet costs less.
		frame.sourceCount = max(frame.sourceCount, 3)
		packetCount = frame.sourceCount + max(2, int(*fecShare*float64(frame.sourceCount)+0.5))
	}
	frame.arrivals = slices.Repeat([]time.Duration{scenario.Forever}, packetCount)
	for copyIndex := range copyCount {
		for index := range frame.arrivals {
			readyAt := now + time.Duration(copyIndex)*burstSpacing
			h.queues[frame.priority] = append(h.queues[frame.priority], packet{frame: frame, index: index, readyAt: readyAt, isCopy: copyIndex > 0})
		}
	}
}

// runTick paces at the known rate. Once that is the true rate, it also waits for the link's queue to drain.
func (h *hop) runTick(now time.Duration) {
	knownRate := h.getKnownRate(now)
	isBlind := knownRate != h.link.Rate.GetRate(now)
	h.tokens = min(h.tokens, 0) + knownRate.GetBytes(tickLength)
	for priority := range h.queues {
		pending := h.queues[priority]
		h.queues[priority] = nil
		for _, next := range pending {
			switch {
			case next.frame.isAbandoned, priority != priorityBase && now-next.frame.captureAt > h.deadline:
			case next.isResend && next.readyAt <= now && next.frame.getCompleteAt() <= now-h.link.Delay:
			case next.readyAt > now, priority != priorityAudio && (h.tokens <= 0 || !isBlind && h.drainedAt > now+2*tickLength):
				h.queues[priority] = append(h.queues[priority], next)
			default:
				h.sendPacket(now, next)
			}
		}
	}
}

func (h *hop) sendPacket(now time.Duration, sent packet) {
	frame, link := sent.frame, h.link
	size, rate := frame.size/frame.sourceCount+packetOverhead, link.Rate.GetRate(now)
	h.tokens -= size
	if h.isInBurst {
		h.isInBurst = h.random.Float64() > 1/link.BurstLength
	} else {
		h.isInBurst = h.random.Float64() < link.Loss/link.BurstLength/(1-link.Loss)
	}
	leaveAt := max(now, h.drainedAt) + rate.GetDuration(size)
	hasOverflowed := leaveAt-now > max(link.Queue, rate.GetDuration(10*size))
	if !hasOverflowed {
		h.drainedAt = leaveAt
	}
	if !hasOverflowed && !h.isInBurst {
		arriveAt := leaveAt + link.Delay + time.Duration(h.random.Float64()*float64(link.Jitter))
		frame.arrivals[sent.index] = min(frame.arrivals[sent.index], arriveAt)
	} else if !sent.isCopy {
		resend := packet{frame: frame, index: sent.index, readyAt: max(now, h.drainedAt) + 2*link.Delay + burstSpacing, isResend: true}
		h.queues[frame.priority] = append(h.queues[frame.priority], resend)
		if frame.priority != priorityUpper {
			resend.isCopy, resend.readyAt = true, resend.readyAt+burstSpacing
			h.queues[frame.priority] = append(h.queues[frame.priority], resend)
		}
	}
}

// stream is one video on one hop. Upper temporal layers reference only the base layer.
type stream struct {
	// bases lists the base frames that are not yet known to be decodable, and then the latest.
	bases []*frame
}

// addFrame sends a frame, as a keyframe if the layer changes or the chain is too far behind to repair.
func (s *stream) addFrame(now time.Duration, hop *hop, captureAt time.Duration, layer int, meanSize float64, isBase bool, copyCount int) *frame {
	for len(s.bases) > 1 && s.bases[0].getDecodableAt(now) <= now {
		s.bases = s.bases[1:]
	}
	next := &frame{captureAt: captureAt, layer: layer, priority: priorityUpper, size: int(0.8 * meanSize)}
	isBroken := len(s.bases) > 0 && captureAt-s.bases[0].captureAt > maxChainLag && s.bases[0].getDecodableAt(now) > now
	switch {
	case len(s.bases) == 0 || s.bases[0].layer != layer || isBroken:
		for _, base := range s.bases {
			base.isAbandoned = layer < base.layer || isBroken
		}
		next.priority, next.size = priorityBase, int(*keyframeFactor*meanSize)
		s.bases, copyCount = []*frame{next}, 1
	case isBase:
		next.priority, next.size, next.reference = priorityBase, int(1.6*meanSize), s.bases[len(s.bases)-1]
		s.bases = append(s.bases, next)
	default:
		next.reference, copyCount = s.bases[len(s.bases)-1], 1
	}
	hop.addFrame(now, next, copyCount)
	return next
}
