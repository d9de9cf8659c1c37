// Package assembly collects the RTP packets of one video layer into frames. Everything here belongs to one event loop.
package assembly

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// These bound what one layer holds while it waits for repairs.
const (
	maxPendingBytes   = 2 * frames.MaxFrameSize
	maxPendingFrames  = 64
	maxEmptySequences = 256
)

// Pools is the memory that the assemblers of one event loop share.
type Pools struct {
	Pool   frames.Pool
	unused []*PendingFrame
}

// Assembler collects the packets of one layer into frames, in sequence order.
type Assembler struct {
	pools   *Pools
	Pending []*PendingFrame
	// CommittedSequence is the last packet of the last frame that was forwarded or skipped.
	CommittedSequence int64
	// emptySequences are later packets that carry none of the layer: padding, FEC and other spatial layers.
	emptySequences []int64
	pendingBytes   int
	// PacketTime is the arrival of the layer's latest packet.
	PacketTime eventloop.Time
}

// PendingFrame is a frame whose packets are arriving, or which waits for earlier frames.
type PendingFrame struct {
	Frame *frames.Frame
	// Parts are in arrival order until the frame is complete.
	Parts             []part
	lowest, highest   int64
	HasFirst, hasLast bool
	// StartTime is the arrival of the earliest packet, and CompletionTime is 0 while packets are missing.
	StartTime, CompletionTime eventloop.Time
}

type part struct {
	sequence   int64
	start, end int32
}

// NewAssembler returns an assembler without frames.
func NewAssembler(pools *Pools) Assembler { return Assembler{pools: pools} }

// AddPacket stores a packet and reports whether it completed a frame.
func (a *Assembler) AddPacket(now eventloop.Time, sequence, timestamp int64, info *frames.PacketInfo, data []byte) bool {
	if sequence <= a.CommittedSequence {
		return false
	}
	a.PacketTime = now
	target := a.findPendingFrame(sequence, timestamp)
	target.StartTime = cmp.Or(target.StartTime, now)
	f := target.Frame
	isDuplicate := sequence <= target.highest && slices.ContainsFunc(target.Parts, func(p part) bool { return p.sequence == sequence })
	if isDuplicate || target.CompletionTime != 0 && sequence > target.lowest || len(f.Data)+len(data) > frames.MaxFrameSize {
		return false
	}
	// An H.264 PPS may precede the packet that starts a frame.
	target.HasFirst = target.HasFirst || info.IsFirst
	if sequence <= target.lowest {
		target.lowest, target.CompletionTime, f.Info = sequence, 0, info.Info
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
	f.Data = append(a.pools.Pool.GrowBuffer(f.Data, min(size, frames.MaxFrameSize)), data...)
	target.Parts = append(target.Parts, part{sequence, int32(start), int32(len(f.Data))})
	a.pendingBytes += len(data)
	isComplete := a.completeFrame(now, target)
	for len(a.Pending) > maxPendingFrames || a.pendingBytes > maxPendingBytes {
		a.DiscardFrames(1)
	}
	return isComplete
}

// completeFrame reports whether no packet of target is missing, and if so orders its data.
func (a *Assembler) completeFrame(now eventloop.Time, target *PendingFrame) bool {
	if !target.HasFirst || !target.hasLast || int64(len(target.Parts))+a.countEmpty(target.lowest, target.highest) != target.highest-target.lowest+1 {
		return false
	}
	target.CompletionTime = now
	a.orderParts(target)
	return true
}

// IsGrowingOldest reports whether sequence is the newest packet of the only pending frame, whose start has arrived.
func (a *Assembler) IsGrowingOldest(sequence int64) bool {
	return len(a.Pending) == 1 && a.Pending[0].highest == sequence && a.Pending[0].HasFirst
}

// IsGrowingKeyframe reports whether sequence is the newest packet of a keyframe that has been arriving for under maxTransferTime.
func (a *Assembler) IsGrowingKeyframe(now eventloop.Time, sequence int64, maxTransferTime time.Duration) bool {
	if len(a.Pending) == 0 {
		return false
	}
	newest := a.Pending[len(a.Pending)-1]
	return newest.Frame.IsKey && newest.highest == sequence && now.Sub(newest.StartTime) < maxTransferTime
}

// countEmpty returns the number of empty packets between two sequence numbers, exclusively.
func (a *Assembler) countEmpty(after, before int64) (count int64) {
	for _, sequence := range a.emptySequences {
		if sequence > after && sequence < before {
			count++
		}
	}
	return count
}

// AddEmptyPacket records a sequence number that carries no data of the layer. It may lie inside a frame.
func (a *Assembler) AddEmptyPacket(now eventloop.Time, sequence int64) {
	if sequence == a.CommittedSequence+1 {
		a.CommittedSequence = sequence
	} else if sequence > a.CommittedSequence && !slices.Contains(a.emptySequences, sequence) {
		if len(a.emptySequences) == maxEmptySequences {
			a.emptySequences = slices.Delete(a.emptySequences, 0, 1)
		}
		a.emptySequences = append(a.emptySequences, sequence)
	}
	for _, target := range a.Pending {
		if target.CompletionTime == 0 && sequence > target.lowest && sequence < target.highest {
			a.completeFrame(now, target)
		}
	}
}

func (a *Assembler) findPendingFrame(sequence, timestamp int64) *PendingFrame {
	index := len(a.Pending)
	for candidate, existing := range slices.Backward(a.Pending) {
		if existing.Frame.Timestamp == timestamp {
			return existing
		}
		if existing.lowest > sequence {
			index = candidate
		}
	}
	var created *PendingFrame
	if last := len(a.pools.unused) - 1; last >= 0 {
		created, a.pools.unused = a.pools.unused[last], a.pools.unused[:last]
	} else {
		created = &PendingFrame{}
	}
	*created = PendingFrame{Frame: a.pools.Pool.GetFrame(), Parts: created.Parts[:0], lowest: sequence, highest: sequence}
	created.Frame.Timestamp = timestamp
	a.Pending = slices.Insert(a.Pending, index, created)
	return created
}

// orderParts puts the frame's data in sequence order.
func (a *Assembler) orderParts(target *PendingFrame) {
	f := target.Frame
	compareParts := func(left, right part) int { return cmp.Compare(left.sequence, right.sequence) }
	if !slices.IsSortedFunc(target.Parts, compareParts) {
		slices.SortFunc(target.Parts, compareParts)
		ordered := a.pools.Pool.GrowBuffer(nil, len(f.Data))
		for index, part := range target.Parts {
			target.Parts[index].start = int32(len(ordered))
			ordered = append(ordered, f.Data[part.start:part.end]...)
			target.Parts[index].end = int32(len(ordered))
		}
		a.pools.Pool.PutBuffer(f.Data)
		f.Data = ordered
	}
}

// IsContiguous reports whether no packet is missing between the committed frames and target.
func (a *Assembler) IsContiguous(target *PendingFrame) bool {
	return a.countEmpty(a.CommittedSequence, target.lowest) == target.lowest-a.CommittedSequence-1
}

// TakeFrame commits the pending frame at index, skipping all earlier ones, and gives it to the caller.
func (a *Assembler) TakeFrame(index int) *frames.Frame {
	a.DiscardFrames(index)
	a.CommittedSequence = max(a.CommittedSequence, a.Pending[0].highest)
	a.emptySequences = slices.DeleteFunc(a.emptySequences, func(sequence int64) bool { return sequence <= a.CommittedSequence })
	return a.removeFirst()
}

// DiscardFrames releases the oldest count pending frames.
func (a *Assembler) DiscardFrames(count int) {
	for range count {
		a.pools.Pool.PutFrame(a.removeFirst())
	}
}

func (a *Assembler) removeFirst() *frames.Frame {
	first := a.Pending[0]
	a.Pending = slices.Delete(a.Pending, 0, 1)
	a.pendingBytes -= len(first.Frame.Data)
	a.pools.unused = append(a.pools.unused, first)
	return first.Frame
}
