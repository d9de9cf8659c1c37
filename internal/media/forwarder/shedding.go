package forwarder

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
)

// sheddingStep is what one receiver gives up while its loop is short of CPU.
// Cost follows packets, not bits, so a lower estimate would not help.
type sheddingStep struct {
	// savesPackets batches frames on any link, and sends no duplicates.
	savesPackets bool
	// droppedTemporalCount and droppedLayerCount are taken from the top.
	droppedTemporalCount, droppedLayerCount int
	// pausedShare is the part of the tiles that is paused, last tile first.
	pausedShare float64
}

// sheddingSteps is in order of the quality lost for the CPU saved. No step touches audio.
var sheddingSteps = [...]sheddingStep{
	{},
	{true, 0, 0, 0},
	{true, 1, 0, 0},
	{true, 1, 1, 0},
	{true, 1, 2, 0},
	{true, 2, 2, 0},
	{true, 2, 2, 0.4},
	{true, 2, 2, 0.8},
	{true, 2, 2, 1},
}

const (
	// A receiver that saves packets replays a cached chain of at most sheddingChainLength frames, since a
	// keyframe is fewer packets.
	sheddingChainLength = 6
	// Above busyUtilization a sender stops a layer after sheddingLayerIdleTime without a tile.
	// That saves most in a surge of joins, and costs a keyframe if the layer is needed again.
	busyUtilization       = 0.6
	sheddingLayerIdleTime = 500 * time.Millisecond
	// A session that a busy loop cannot afford at once stays at slowStartStep for slowStartTime, and by
	// its offset up to slowStartSpread more. Shorter times put more of a burst's cost on the running calls.
	slowStartStep   = 4
	slowStartTime   = 2 * time.Second
	slowStartSpread = 6 * time.Second
	// A gap before a packet that waited overflowDelay for the loop is taken for an overflow of the node's own socket.
	overflowDelay = 40 * time.Millisecond
	// stepHysteresis keeps a receiver from alternating between two steps.
	stepHysteresis = 0.25
)

// getSheddingOffset returns the fraction of a step by which the next
// participant sheds early. The members of a small room shed together, because
// a sender stops a layer only when its last receiver has left it.
func (r *Room) getSheddingOffset() float64 {
	const memberSpacing = 0.01
	_, fraction := math.Modf(float64(r.serial)*math.Phi + float64(len(r.participants))*memberSpacing)
	return fraction * (1 - stepHysteresis)
}

func (p *Participant) initializeShedding(isInherited bool) {
	p.sheddingOffset = p.room.getSheddingOffset()
	if load := &p.engine.load; isInherited {
		load.addInheritedSession()
	} else if !load.addNewSession() {
		p.slowStartEnd = p.tickTime.Add(slowStartTime + time.Duration(p.sheddingOffset*float64(slowStartSpread)))
	}
	p.updateShedding()
}

func (p *Participant) updateShedding() {
	level := p.engine.UpdateShedding() + p.sheddingOffset
	if p.tickTime < p.slowStartEnd {
		level = max(level, slowStartStep)
	}
	p.sheddingIndex = min(max(p.sheddingIndex, int(level)), int(level+stepHysteresis), len(sheddingSteps)-1)
}

func (p *Participant) getShedding() *sheddingStep { return &sheddingSteps[p.sheddingIndex] }

// getAllocationTicks returns the interval of the periodic allocation, which has little to choose on the lowest layer.
func (p *Participant) getAllocationTicks() int {
	if p.getShedding().droppedLayerCount == allocator.LayerCount-1 {
		return 4
	}
	return 2
}

// isCritical reports whether the participant sheds layers and its loop is behind, or is about to be.
func (p *Participant) isCritical() bool {
	load := &p.engine.load
	return p.getShedding().droppedLayerCount > 0 && (load.backlogTime > 0 || load.utilization+load.pendingUtilization > 1)
}

// getLayerIdleTime returns how long a layer of the sender stays on after its last tile.
func (p *Participant) getLayerIdleTime() time.Duration {
	if p.getShedding().savesPackets || p.engine.load.utilization > busyUtilization {
		return sheddingLayerIdleTime
	}
	return layerIdleTime
}

func (t *tile) canAffordReplay() bool {
	return !t.view.participant.getShedding().savesPackets || len(t.track.cache.chain) <= sheddingChainLength
}

// getMaxLayer returns the highest layer that the tile can use and the loop can afford.
func (t *tile) getMaxLayer() int {
	return min(t.track.findLayer(t.height), allocator.LayerCount-1-t.view.participant.getShedding().droppedLayerCount)
}

// getMaxTemporal returns the highest temporal layer that the loop can afford. A screen's base layer alone would stall.
func (t *tile) getMaxTemporal() int {
	droppedCount := t.view.participant.getShedding().droppedTemporalCount
	if droppedCount > 1 && t.track.isScreen() {
		droppedCount = 1
	}
	return allocator.TemporalCount - 1 - droppedCount
}
