package forwarder

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/ingest"
)

// sheddingSteps is in order of the quality lost for the CPU saved. No step touches audio.
var sheddingSteps = [...]egress.SheddingStep{
	{},
	{SavesPackets: true},
	{SavesPackets: true, DroppedTemporalCount: 1},
	{SavesPackets: true, DroppedTemporalCount: 1, DroppedLayerCount: 1},
	{SavesPackets: true, DroppedTemporalCount: 1, DroppedLayerCount: 2},
	{SavesPackets: true, DroppedTemporalCount: 2, DroppedLayerCount: 2},
	{SavesPackets: true, DroppedTemporalCount: 2, DroppedLayerCount: 2, PausedShare: 0.4},
	{SavesPackets: true, DroppedTemporalCount: 2, DroppedLayerCount: 2, PausedShare: 0.8},
	{SavesPackets: true, DroppedTemporalCount: 2, DroppedLayerCount: 2, PausedShare: 1},
}

const (
	// Above busyUtilization a sender stops a layer soon after its last tile.
	// That saves most in a surge of joins, and costs a keyframe if the layer is needed again.
	busyUtilization = 0.6
	// A session that a busy loop cannot afford at once stays at slowStartStep for slowStartTime, and by
	// its offset up to slowStartSpread more. Shorter times put more of a burst's cost on the running calls.
	slowStartStep   = 4
	slowStartTime   = 2 * time.Second
	slowStartSpread = 6 * time.Second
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
		p.slowStartEnd = p.engine.loop.Now().Add(slowStartTime + time.Duration(p.sheddingOffset*float64(slowStartSpread)))
	}
	p.updateShedding()
}

func (p *Participant) updateShedding() {
	level := p.engine.UpdateShedding() + p.sheddingOffset
	if p.engine.loop.Now() < p.slowStartEnd {
		level = max(level, slowStartStep)
	}
	p.sheddingIndex = min(max(p.sheddingIndex, int(level)), int(level+stepHysteresis), len(sheddingSteps)-1)
	p.receiver.Shedding = &sheddingSteps[p.sheddingIndex]
}

// getAllocationTicks returns the interval of the periodic allocation, which has little to choose on the lowest layer.
func (p *Participant) getAllocationTicks() int {
	if p.receiver.Shedding.DroppedLayerCount == allocator.LayerCount-1 {
		return 4
	}
	return 2
}

// getLoad is critical if the participant sheds layers and its loop is behind, or is about to be.
func (p *Participant) getLoad() ingest.Load {
	load, step := &p.engine.load, p.receiver.Shedding
	return ingest.Load{
		IsBusy:     step.SavesPackets || load.utilization > busyUtilization,
		IsCritical: step.DroppedLayerCount > 0 && (load.backlogTime > 0 || load.utilization+load.pendingUtilization > 1),
		HasBacklog: load.backlogTime > 0,
	}
}
