package ingest

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// These bound what one layer holds while it waits for repairs.
const (
	maxPendingBytes   = 2 * frames.MaxFrameSize
	maxPendingFrames  = 64
	maxEmptySequences = 256
)

// assembler collects the packets of one layer into frames, in sequence order.
type assembler struct {
	engine  *Engine
	pending []*assembly
	// committedSequence is the last packet of the last frame that was forwarded or skipped.
	committedSequence int64
	// emptySequences are later packets that carry none of the layer: padding, FEC and other spatial layers.
	emptySequences []int64
	pendingBytes   int
	// PacketTime is the arrival of the layer's latest packet.
	packetTime eventloop.Time
}

// assembly is a frame whose packets are arriving, or which waits for earlier frames.
type assembly struct {
	frame *frames.Frame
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
func (a *assembler) addPacket(now eventloop.Time, sequence, timestamp int64, info *frames.PacketInfo, data []byte) bool {
	if sequence <= a.committedSequence {
		return false
	}
	a.packetTime = now
	target := a.findAssembly(sequence, timestamp)
	target.startTime = cmp.Or(target.startTime, now)
	f := target.frame
	isDuplicate := sequence <= target.highest && slices.ContainsFunc(target.parts, func(p part) bool { return p.sequence == sequence })
	if isDuplicate || target.completionTime != 0 && sequence > target.lowest || len(f.Data)+len(data) > frames.MaxFrameSize {
		return false
	}
	// An H.264 PPS may precede the packet that starts a frame.
	target.hasFirst = target.hasFirst || info.IsFirst
	if sequence <= target.lowest {
		target.lowest, target.completionTime, f.Info = sequence, 0, info.Info
		f.DependencyDescriptor = append(f.DependencyDescriptor[:0], info.DependencyDescriptor...)
	}
	if sequence >= target.highest {
		target.highest, target.hasLast = sequence, info.IsLast
	}
	start := len(f.Data)
	size := start + len(data)
	if !info.IsLast && start == 0 {
		size *= 2
	}
	f.Data = append(a.engine.Pool.GrowBuffer(f.Data, min(size, frames.MaxFrameSize)), data...)
	target.parts = append(target.parts, part{sequence, int32(start), int32(len(f.Data))})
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
	return newest.frame.IsKey && newest.highest == sequence && now.Sub(newest.startTime) < maxKeyframeTransferTime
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
		if existing.frame.Timestamp == timestamp {
			return existing
		}
		if existing.lowest > sequence {
			index = candidate
		}
	}
	var created *assembly
	if last := len(a.engine.assemblies) - 1; last >= 0 {
		created, a.engine.assemblies = a.engine.assemblies[last], a.engine.assemblies[:last]
	} else {
		created = &assembly{}
	}
	*created = assembly{frame: a.engine.Pool.GetFrame(), parts: created.parts[:0], lowest: sequence, highest: sequence}
	created.frame.Timestamp = timestamp
	a.pending = slices.Insert(a.pending, index, created)
	return created
}

// orderParts puts the frame's data in sequence order.
func (a *assembler) orderParts(target *assembly) {
	f := target.frame
	compareParts := func(left, right part) int { return cmp.Compare(left.sequence, right.sequence) }
	if !slices.IsSortedFunc(target.parts, compareParts) {
		slices.SortFunc(target.parts, compareParts)
		ordered := a.engine.Pool.GrowBuffer(nil, len(f.Data))
		for index, part := range target.parts {
			target.parts[index].start = int32(len(ordered))
			ordered = append(ordered, f.Data[part.start:part.end]...)
			target.parts[index].end = int32(len(ordered))
		}
		a.engine.Pool.PutBuffer(f.Data)
		f.Data = ordered
	}
}

// isContiguous reports whether no packet is missing between the committed frames and target.
func (a *assembler) isContiguous(target *assembly) bool {
	return a.countEmpty(a.committedSequence, target.lowest) == target.lowest-a.committedSequence-1
}

// takeFrame commits the pending frame at index, skipping all earlier ones, and gives it to the caller.
func (a *assembler) takeFrame(index int) *frames.Frame {
	a.discardFrames(index)
	a.committedSequence = max(a.committedSequence, a.pending[0].highest)
	a.emptySequences = slices.DeleteFunc(a.emptySequences, func(sequence int64) bool { return sequence <= a.committedSequence })
	return a.removeFirst()
}

func (a *assembler) discardFrames(count int) {
	for range count {
		a.engine.Pool.PutFrame(a.removeFirst())
	}
}

func (a *assembler) removeFirst() *frames.Frame {
	first := a.pending[0]
	a.pending = slices.Delete(a.pending, 0, 1)
	a.pendingBytes -= len(first.frame.Data)
	a.engine.assemblies = append(a.engine.assemblies, first)
	return first.frame
}
