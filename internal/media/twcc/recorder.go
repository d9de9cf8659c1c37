// Package twcc implements both ends of transport-wide congestion control
// feedback (draft-holmer-rmcat-transport-wide-cc-extensions-01).
package twcc

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	tickDuration = 250 * time.Microsecond
	// referenceShift converts ticks to the 64 ms unit of the reference time.
	referenceShift = 8

	// recorderCapacity is the span of sequence numbers that a Recorder holds:
	// one second of full packets at 20 Mbps. Each entry costs 4 bytes.
	recorderCapacity = 2048
	// maxStatusCount keeps a feedback packet within MaxFeedbackSize.
	maxStatusCount = 448
)

// MaxFeedbackSize bounds the packets of Recorder.AppendFeedback.
const MaxFeedbackSize = 20 + 2*(maxStatusCount/twoBitVectorLength) + 2*maxStatusCount

// Recorder turns packet arrivals into feedback. The zero value is ready to use.
//
// A packet that arrives after it was reported lost is reported again, with all
// later ones. A sequence jump beyond the Recorder's capacity, in either
// direction, restarts it without reporting the gap.
type Recorder struct {
	// OmitsLosses leaves missing packets unreported, so that the sender counts
	// them as neither lost nor received. Each gap ends a feedback packet.
	OmitsLosses bool

	// The Recorder holds [start, end); [reportStart, end) is not yet reported.
	start, reportStart, end int64
	feedbackCount           uint8
	// arrivalTicks is indexed by sequence number; 0 means not received.
	arrivalTicks [recorderCapacity]uint32
}

// HandlePacket records the arrival of the packet with the given transport sequence number.
func (r *Recorder) HandlePacket(now eventloop.Time, sequence uint16) {
	unwrapped := rtppacket.UnwrapSequence(r.end, sequence)
	if r.end == 0 || unwrapped >= r.end+recorderCapacity || unwrapped < r.end-recorderCapacity {
		unwrapped = 1<<16 + int64(sequence)
		r.start, r.reportStart, r.end = unwrapped, unwrapped, unwrapped
	}
	for ; r.end <= unwrapped; r.end++ {
		*r.getEntry(r.end) = 0
	}
	for ; r.start > unwrapped; r.start-- {
		*r.getEntry(r.start - 1) = 0
	}
	r.start = max(r.start, r.end-recorderCapacity)
	if entry := r.getEntry(unwrapped); *entry == 0 {
		*entry = max(uint32(time.Duration(now)/tickDuration), 1)
		r.reportStart = max(min(r.reportStart, unwrapped), r.start)
	}
}

func (r *Recorder) getEntry(sequence int64) *uint32 {
	return &r.arrivalTicks[sequence&(recorderCapacity-1)]
}

// HasFeedback reports whether AppendFeedback has arrivals to report.
func (r *Recorder) HasFeedback() bool { return r.reportStart < r.end }

// AppendFeedback appends one feedback packet of at most MaxFeedbackSize bytes.
// Call it only, and repeatedly, while HasFeedback is true. libwebrtc ignores
// feedback unless mediaSSRC is one that it sends on.
func (r *Recorder) AppendFeedback(buffer []byte, senderSSRC, mediaSSRC uint32) []byte {
	firstReceived := r.reportStart
	for *r.getEntry(firstReceived) == 0 {
		firstReceived++
	}
	if r.OmitsLosses {
		r.reportStart = firstReceived
	}
	reference := *r.getEntry(firstReceived) >> referenceShift

	var statusArray [maxStatusCount]status
	var deltaArray [2 * maxStatusCount]byte
	statuses, deltas := statusArray[:0], deltaArray[:0]
	previousTicks := reference << referenceShift
	for sequence := r.reportStart; sequence < min(r.end, r.reportStart+maxStatusCount); sequence++ {
		ticks := *r.getEntry(sequence)
		if ticks == 0 && r.OmitsLosses {
			break
		}
		if ticks == 0 {
			statuses = append(statuses, statusLost)
			continue
		}
		delta := int32(ticks - previousTicks)
		if delta < math.MinInt16 || delta > math.MaxInt16 {
			break
		}
		if uint32(delta) <= math.MaxUint8 {
			statuses, deltas = append(statuses, statusSmallDelta), append(deltas, byte(delta))
		} else {
			statuses, deltas = append(statuses, statusLargeDelta), binary.BigEndian.AppendUint16(deltas, uint16(delta))
		}
		previousTicks = ticks
	}

	start := len(buffer)
	buffer = rtppacket.BeginFeedback(buffer, rtppacket.KindTransportFeedback, senderSSRC, mediaSSRC)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.reportStart)<<16|uint32(len(statuses)))
	buffer = binary.BigEndian.AppendUint32(buffer, reference<<8|uint32(r.feedbackCount))
	buffer = append(appendChunks(buffer, statuses), deltas...)
	r.reportStart += int64(len(statuses))
	r.feedbackCount++
	return rtppacket.FinishRTCP(buffer, start)
}

// SkipToLatest leaves every pending packet but the latest unreported.
func (r *Recorder) SkipToLatest() { r.reportStart = max(r.reportStart, r.end-1) }
