package forwarder

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/eventloop"
)

// maxPendingBytes and maxPendingFrames bound what one layer holds while it waits for repairs.
const (
	maxPendingBytes  = 2 * maxFrameSize
	maxPendingFrames = 64
)

// assembler collects the packets of one layer into frames, in sequence order.
type assembler struct {
	pool    *framePool
	pending []*assembly
	// committedSequence is the last packet of the last frame that was forwarded or skipped.
	committedSequence int64
	// emptySequences are later packets that carry none of the layer: padding, FEC and other spatial layers.
	emptySequences []int64
	pendingBytes   int
	// packetTime is the arrival of the layer's latest packet.
	packetTime eventloop.Time
}

// assembly is a frame whose packets are arriving, or which waits for earlier frames.
type assembly struct {
	frame *frame
	// parts are in arrival order until the frame is complete.
	parts             []part
	lowest, highest   int64
	hasFirst, hasLast bool
	// completionTime is 0 while packets are missing.
	completionTime eventloop.Time
}

type part struct {
	sequence   int64
	start, end int32
}

// addPacket stores a packet and reports whether it completed a frame.
func (a *assembler) addPacket(now eventloop.Time, sequence, timestamp int64, info *packetInfo, data []byte) bool {
	if sequence <= a.committedSequence {
		return false
	}
	a.packetTime = now
	target := a.findAssembly(sequence, timestamp)
	f := target.frame
	isDuplicate := sequence <= target.highest && slices.ContainsFunc(target.parts, func(p part) bool { return p.sequence == sequence })
	if isDuplicate || target.completionTime != 0 || len(f.data)+len(data) > maxFrameSize {
		return false
	}
	if sequence <= target.lowest {
		target.lowest, target.hasFirst, f.frameInfo = sequence, info.isFirst, info.frameInfo
		f.dependencyDescriptor = append(f.dependencyDescriptor[:0], info.dependencyDescriptor...)
	}
	if sequence >= target.highest {
		target.highest, target.hasLast = sequence, info.isLast
	}
	start := len(f.data)
	size := start + len(data)
	if !info.isLast && start == 0 {
		size *= 2
	}
	f.data = append(a.pool.growBuffer(f.data, min(size, maxFrameSize)), data...)
	target.parts = append(target.parts, part{sequence, int32(start), int32(len(f.data))})
	a.pendingBytes += len(data)
	isComplete := target.hasFirst && target.hasLast && int64(len(target.parts)) == target.highest-target.lowest+1
	if isComplete {
		target.completionTime = now
		a.orderParts(target)
	}
	for len(a.pending) > maxPendingFrames || a.pendingBytes > maxPendingBytes {
		a.discardFrames(1)
	}
	return isComplete
}

// addEmptyPacket records a sequence number that belongs to no frame.
func (a *assembler) addEmptyPacket(sequence int64) {
	if sequence == a.committedSequence+1 {
		a.committedSequence = sequence
	} else if sequence > a.committedSequence && len(a.emptySequences) < 256 && !slices.Contains(a.emptySequences, sequence) {
		a.emptySequences = append(a.emptySequences, sequence)
	}
}

func (a *assembler) findAssembly(sequence, timestamp int64) *assembly {
	index := len(a.pending)
	for candidate, existing := range slices.Backward(a.pending) {
		if existing.frame.timestamp == timestamp {
			return existing
		}
		if existing.lowest > sequence {
			index = candidate
		}
	}
	var created *assembly
	if last := len(a.pool.assemblies) - 1; last >= 0 {
		created, a.pool.assemblies = a.pool.assemblies[last], a.pool.assemblies[:last]
	} else {
		created = &assembly{}
	}
	*created = assembly{frame: a.pool.getFrame(), parts: created.parts[:0], lowest: sequence, highest: sequence}
	created.frame.timestamp = timestamp
	a.pending = slices.Insert(a.pending, index, created)
	return created
}

// orderParts puts the frame's data in sequence order.
func (a *assembler) orderParts(target *assembly) {
	f := target.frame
	compareParts := func(left, right part) int { return cmp.Compare(left.sequence, right.sequence) }
	if !slices.IsSortedFunc(target.parts, compareParts) {
		slices.SortFunc(target.parts, compareParts)
		ordered := a.pool.growBuffer(nil, len(f.data))
		for _, part := range target.parts {
			ordered = append(ordered, f.data[part.start:part.end]...)
		}
		a.pool.putBuffer(f.data)
		f.data = ordered
	}
}

// isContiguous reports whether no packet is missing between the committed frames and target.
func (a *assembler) isContiguous(target *assembly) bool {
	missingCount := target.lowest - a.committedSequence - 1
	for _, sequence := range a.emptySequences {
		if sequence > a.committedSequence && sequence < target.lowest {
			missingCount--
		}
	}
	return missingCount == 0
}

// takeFrame commits the pending frame at index, skipping all earlier ones, and gives it to the caller.
func (a *assembler) takeFrame(index int) *frame {
	a.discardFrames(index)
	a.committedSequence = max(a.committedSequence, a.pending[0].highest)
	a.emptySequences = slices.DeleteFunc(a.emptySequences, func(sequence int64) bool { return sequence <= a.committedSequence })
	return a.removeFirst()
}

func (a *assembler) discardFrames(count int) {
	for range count {
		a.pool.putFrame(a.removeFirst())
	}
}

func (a *assembler) removeFirst() *frame {
	first := a.pending[0]
	a.pending = slices.Delete(a.pending, 0, 1)
	a.pendingBytes -= len(first.frame.data)
	a.pool.assemblies = append(a.pool.assemblies, first)
	return first.frame
}
