package forwarder

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// These bound what one layer holds while it waits for repairs.
const (
	maxPendingBytes   = 2 * maxFrameSize
	maxPendingFrames  = 64
	maxEmptySequences = 256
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
	// startTime is the arrival of the earliest packet, and completionTime is 0 while packets are missing.
	startTime, completionTime eventloop.Time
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
	target.startTime = cmp.Or(target.startTime, now)
	f := target.frame
	isDuplicate := sequence <= target.highest && slices.ContainsFunc(target.parts, func(p part) bool { return p.sequence == sequence })
	if isDuplicate || target.completionTime != 0 && sequence > target.lowest || len(f.data)+len(data) > maxFrameSize {
		return false
	}
	// An H.264 PPS may precede the packet that starts a frame.
	target.hasFirst = target.hasFirst || info.isFirst
	if sequence <= target.lowest {
		target.lowest, target.completionTime, f.frameInfo = sequence, 0, info.frameInfo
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
	isComplete := a.completeFrame(now, target)
	for len(a.pending) > maxPendingFrames || a.pendingBytes > maxPendingBytes {
		a.discardFrames(1)
	}
	return isComplete
}

// completeFrame reports whether no packet of target is missing, and if so orders its data.
func (a *assembler) completeFrame(now eventloop.Time, target *assembly) bool {
	if !target.hasFirst || !target.hasLast || int64(len(target.parts))+a.countEmpty(target.lowest, target.highest) != target.highest-target.lowest+1 {
		return false
	}
	target.completionTime = now
	a.orderParts(target)
	return true
}

// isGrowingOldest reports whether sequence is the newest packet of the only pending frame, whose start has arrived.
func (a *assembler) isGrowingOldest(sequence int64) bool {
	return len(a.pending) == 1 && a.pending[0].highest == sequence && a.pending[0].hasFirst
}

// isGrowingKeyframe reports whether sequence is the newest packet of a keyframe that has been arriving for under maxKeyframeTransferTime.
func (a *assembler) isGrowingKeyframe(now eventloop.Time, sequence int64) bool {
	if len(a.pending) == 0 {
		return false
	}
	newest := a.pending[len(a.pending)-1]
	return newest.frame.isKey && newest.highest == sequence && now.Sub(newest.startTime) < maxKeyframeTransferTime
}

// countEmpty returns the number of empty packets between two sequence numbers, exclusively.
func (a *assembler) countEmpty(after, before int64) (count int64) {
	for _, sequence := range a.emptySequences {
		if sequence > after && sequence < before {
			count++
		}
	}
	return count
}

// addEmptyPacket records a sequence number that carries no data of the layer. It may lie inside a frame.
func (a *assembler) addEmptyPacket(now eventloop.Time, sequence int64) {
	if sequence == a.committedSequence+1 {
		a.committedSequence = sequence
	} else if sequence > a.committedSequence && !slices.Contains(a.emptySequences, sequence) {
		if len(a.emptySequences) == maxEmptySequences {
			a.emptySequences = slices.Delete(a.emptySequences, 0, 1)
		}
		a.emptySequences = append(a.emptySequences, sequence)
	}
	for _, target := range a.pending {
		if target.completionTime == 0 && sequence > target.lowest && sequence < target.highest {
			a.completeFrame(now, target)
		}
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
		for index, part := range target.parts {
			target.parts[index].start = int32(len(ordered))
			ordered = append(ordered, f.data[part.start:part.end]...)
			target.parts[index].end = int32(len(ordered))
		}
		a.pool.putBuffer(f.data)
		f.data = ordered
	}
}

// isContiguous reports whether no packet is missing between the committed frames and target.
func (a *assembler) isContiguous(target *assembly) bool {
	return a.countEmpty(a.committedSequence, target.lowest) == target.lowest-a.committedSequence-1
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
