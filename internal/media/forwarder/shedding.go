package forwarder

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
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
	// loadInterval is the period of the controller. A longer one lets the socket overflow, which loses audio.
	loadInterval = 100 * time.Millisecond
	// utilizationSmoothing is the weight of each interval. A higher one takes a garbage collection for an overload.
	utilizationSmoothing = 0.15
	// The level rises above highUtilization and falls below lowUtilization. A
	// narrower band gives more quality, and switches layers more often.
	highUtilization = 0.92
	lowUtilization  = 0.84
	// The rates are in steps a second: at a utilization of 1 and of 0, and after backlogRampTime of backlog.
	riseRate        = 1
	fallRate        = 2.5
	backlogRiseRate = 6
	backlogRampTime = 500 * time.Millisecond
	// maxStandingDelay is a wait in the socket buffer that only a backlog imposes on every packet of an interval.
	maxStandingDelay = 10 * time.Millisecond
	// Tiles pause soon above cautionLevel, so the level rises by only cautionShare
	// of the rate there. That gives the senders time to stop their upper layers.
	cautionLevel = 4.25
	cautionShare = 0.15
	// A receiver that saves packets replays a cached chain of at most sheddingChainLength frames, since a
	// keyframe is fewer packets.
	sheddingChainLength = 6
	// Above busyUtilization a sender stops a layer after sheddingLayerIdleTime without a tile.
	// That saves most in a surge of joins, and costs a keyframe if the layer is needed again.
	busyUtilization       = 0.6
	sheddingLayerIdleTime = 500 * time.Millisecond
	// stepHysteresis keeps a receiver from alternating between two steps.
	stepHysteresis = 0.25
)

// A takeover adds its load faster than any measurement can follow, so the level rises in advance.
const (
	// nominalSessionCost is the utilization of one session, on a loop with too few of them to measure it.
	nominalSessionCost = 0.002
	minMeasuredCount   = 100
	// Each further utilization of 1 above takeoverUtilization adds takeoverGain steps. The
	// gap to highUtilization is for the keyframes. Lower values risk audio, and higher ones cost a few seconds of quality.
	takeoverUtilization = 0.6
	takeoverGain        = 10
)

// loadController holds a loop just under saturation. Its level is fractional:
// at 2.5, about half of the receivers are at step 2 and the others at step 3.
// journal/overload.md has the measurements.
type loadController struct {
	readBusyTime func() time.Duration
	level        float64
	sampleTime   eventloop.Time
	busyTime     time.Duration
	utilization  float64
	// standingDelay is the least time that a packet of this interval waited for the loop, or -1 before the first.
	standingDelay, previousDelay time.Duration
	// measuredCount is sessionCount, smoothed as utilization is.
	sessionCount  int
	measuredCount float64
	// inheritedUtilization is the predicted cost of the sessions that utilization does not include yet.
	inheritedUtilization float64
	// backlogTime is how long the standing delay has exceeded maxStandingDelay.
	backlogTime time.Duration
}

// EnableShedding makes the Engine lower video quality while its loop is short
// of CPU. readBusyTime returns the time that the loop has spent not waiting.
func (e *Engine) EnableShedding(readBusyTime func() time.Duration) {
	e.load.readBusyTime = readBusyTime
}

// UpdateShedding returns the shedding level: 0 at full quality, and 8 with audio only.
func (e *Engine) UpdateShedding() float64 {
	c, now := &e.load, e.loop.Now()
	elapsed := now.Sub(c.sampleTime)
	if elapsed < loadInterval || c.readBusyTime == nil {
		return c.level
	}
	busyTime := c.readBusyTime()
	utilization := min((busyTime-c.busyTime).Seconds()/elapsed.Seconds(), 1)
	// One long pause of the process is no evidence of a lasting shortage.
	step := min(elapsed, 2*loadInterval)
	smoothing := utilizationSmoothing * float64(step) / float64(loadInterval)
	c.utilization += smoothing * (utilization - c.utilization)
	if c.backlogTime += step; c.standingDelay <= maxStandingDelay {
		c.backlogTime = 0
	}
	c.level = min(max(c.level+c.getRate()*step.Seconds(), 0), float64(len(sheddingSteps)-1))
	c.previousDelay = c.standingDelay
	// The prediction fades as the smoothed utilization takes the new sessions in.
	c.inheritedUtilization *= 1 - smoothing
	c.measuredCount += smoothing * (float64(c.sessionCount) - c.measuredCount)
	c.sampleTime, c.busyTime, c.standingDelay = now, busyTime, -1
	return c.level
}

// getRate returns the change of the level, in steps a second.
func (c *loadController) getRate() float64 {
	const drainingRatio = 0.8
	var rate float64
	switch {
	case c.backlogTime > 0 && float64(c.standingDelay) > drainingRatio*float64(c.previousDelay):
		rate = backlogRiseRate * min(float64(c.backlogTime)/float64(backlogRampTime), 1)
	case c.backlogTime > 0:
	case c.utilization > highUtilization:
		rate = riseRate * (c.utilization - highUtilization) / (1 - highUtilization)
	case c.utilization+c.inheritedUtilization < lowUtilization:
		return -fallRate * (lowUtilization - c.utilization - c.inheritedUtilization) / lowUtilization
	}
	if c.level > cautionLevel {
		return rate * cautionShare
	}
	return rate
}

func (c *loadController) addSession(isInherited bool) {
	if c.sessionCount++; !isInherited {
		return
	}
	cost := nominalSessionCost
	if c.measuredCount >= minMeasuredCount {
		cost = c.utilization / c.measuredCount
	}
	if c.inheritedUtilization += cost; c.utilization+c.inheritedUtilization > takeoverUtilization {
		c.level = max(c.level, min(c.level+takeoverGain*cost, cautionLevel))
	}
}

func (c *loadController) handleInputDelay(delay time.Duration) {
	if c.standingDelay < 0 || delay < c.standingDelay {
		c.standingDelay = delay
	}
}

// getSheddingOffset returns the fraction of a step by which the next
// participant sheds early. The members of a small room shed together, because
// a sender stops a layer only when its last receiver has left it.
func (r *Room) getSheddingOffset() float64 {
	const memberSpacing = 0.01
	_, fraction := math.Modf(float64(r.serial)*math.Phi + float64(len(r.participants))*memberSpacing)
	return fraction * (1 - stepHysteresis)
}

func (p *Participant) updateShedding() {
	level := p.engine.UpdateShedding() + p.sheddingOffset
	p.sheddingIndex = min(max(p.sheddingIndex, int(level)), int(level+stepHysteresis), len(sheddingSteps)-1)
}

func (p *Participant) getShedding() *sheddingStep { return &sheddingSteps[p.sheddingIndex] }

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
