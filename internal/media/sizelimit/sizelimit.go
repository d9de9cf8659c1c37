package sizelimit

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Direction is that of a path between a client and a node.
type Direction int

// The directions.
const (
	DirectionUplink Direction = iota
	DirectionDownlink
	DirectionCount
)

// SizeLoss says whether one direction of a path seems to drop the packets above some size, as with a wrong MTU.
type SizeLoss struct {
	// IsBlocked means that few of its recent losses were random, and IsSizeLimited that none was.
	IsBlocked, IsSizeLimited bool
}

const (
	// A packet of largePacketSize bytes shows that a path carries video, whose packets have at most 1,200.
	largePacketSize = 1100
	// A path is blocked if it has lost minSizeLossCount packets, at times at least MinSizeLossSpan apart, and at
	// most one in lossesPerRandomLoss was random. The span exceeds a repair's round trip.
	minSizeLossCount = 6
	// MinSizeLossSpan is also how long video must wait to count as stalled.
	MinSizeLossSpan     = 350 * time.Millisecond
	lossesPerRandomLoss = 5
	// maxSizeLossGap without a loss ends that. Video at its lowest bitrate needs a large packet only for keyframes.
	maxSizeLossGap = 3 * time.Second
	// A policer drops mostly large packets too, so a path is not size-limited for randomLossMemory after a random loss.
	randomLossMemory = 5 * time.Second
	// maxSmallPacketGap without any packet from the client is an outage. It exceeds the interval of its feedback.
	maxSmallPacketGap = 300 * time.Millisecond
)

// Detector derives the SizeLoss of one direction.
type Detector struct {
	state          SizeLoss
	losses         sizeLosses
	randomLossTime eventloop.Time
	// largePacketTime is when a large packet last crossed the path of any of the worker's clients.
	largePacketTime *eventloop.Time
}

// sizeLosses are a path's losses since its latest large packet, outage or queue.
type sizeLosses struct {
	firstTime, lastTime     eventloop.Time
	totalCount, randomCount int
	// hasStalled means that video has waited for MinSizeLossSpan meanwhile. A policer may drop only an uplink's padding.
	hasStalled bool
	// The sizes are known only for a downlink. They are 0 until a packet is lost.
	minLostSize, maxReceivedSize int
}

// RecordLoss takes a lost packet of unknown size.
func (d *Detector) RecordLoss(now eventloop.Time) {
	d.losses.firstTime, d.losses.lastTime = cmp.Or(d.losses.firstTime, now), now
	d.losses.totalCount++
}

// RecordRandomLoss takes evidence that a packet was lost although the path carries its size.
func (d *Detector) RecordRandomLoss(now eventloop.Time) {
	d.losses.randomCount++
	d.randomLossTime = now
}

// updateState reports no loss while largePacketTime is recent. That spares a busy node the replicas.
func (d *Detector) updateState(now eventloop.Time, hasOtherCause bool) (hasChanged bool) {
	losses := &d.losses
	hasSpan := losses.lastTime.Sub(losses.firstTime) >= MinSizeLossSpan
	if hasOtherCause || now.Sub(losses.lastTime) > maxSizeLossGap || hasSpan && losses.totalCount < lossesPerRandomLoss*losses.randomCount {
		*losses = sizeLosses{}
	}
	isBlocked := hasSpan && losses.totalCount >= minSizeLossCount
	state := SizeLoss{IsBlocked: isBlocked && now.Sub(*d.largePacketTime) >= MinSizeLossSpan}
	state.IsSizeLimited = state.IsBlocked && losses.hasStalled && now.Sub(d.randomLossTime) > randomLossMemory
	hasChanged, d.state = state != d.state, state
	return hasChanged
}

// RecordResult takes the outcome of a packet of size bytes that the node has sent.
func (d *Detector) RecordResult(now eventloop.Time, size int, isReceived bool) {
	switch losses := &d.losses; {
	case !isReceived:
		d.RecordLoss(now)
		losses.hasStalled = true
		losses.minLostSize = min(cmp.Or(losses.minLostSize, size), size)
	case losses.minLostSize != 0:
		losses.maxReceivedSize = max(losses.maxReceivedSize, size)
	}
	if d.losses.minLostSize != 0 && d.losses.maxReceivedSize >= d.losses.minLostSize {
		d.RecordRandomLoss(now)
		d.losses.minLostSize, d.losses.maxReceivedSize = 0, 0
	}
	if isReceived {
		d.RecordDeliveredSize(now, size)
	}
}

// RecordDeliveredSize takes a packet that has crossed the path.
func (d *Detector) RecordDeliveredSize(now eventloop.Time, size int) {
	if size >= largePacketSize {
		d.losses, *d.largePacketTime = sizeLosses{}, now
	}
}

// LacksStall reports whether the path has lost packets, and no video is known to have waited for them.
func (d *Detector) LacksStall() bool { return d.losses.totalCount > 0 && !d.losses.hasStalled }

// RecordStall takes evidence that video has waited for MinSizeLossSpan.
func (d *Detector) RecordStall() { d.losses.hasStalled = true }

// Path holds the detectors of one client's path.
type Path struct {
	Uplink, Downlink Detector
	// nextFeedbackCount is the expected number of the client's next transport feedback, if hasFeedback.
	nextFeedbackCount uint8
	hasFeedback       bool
}

// NewPath returns detectors that share largePacketTimes with those of the worker's other clients.
func NewPath(largePacketTimes *[DirectionCount]eventloop.Time) Path {
	return Path{
		Uplink:   Detector{largePacketTime: &largePacketTimes[DirectionUplink]},
		Downlink: Detector{largePacketTime: &largePacketTimes[DirectionDownlink]},
	}
}

// RecordFeedback takes the number of a transport feedback packet. Those are small, so a gap is a random loss of the uplink.
func (l *Path) RecordFeedback(now eventloop.Time, feedbackCount uint8) {
	if l.hasFeedback && feedbackCount != l.nextFeedbackCount {
		l.Uplink.RecordRandomLoss(now)
	}
	l.nextFeedbackCount, l.hasFeedback = feedbackCount+1, true
}

// UpdateStates reports whether either state has changed. inputTime is the arrival of the client's latest packet.
// isUplinkExplained and isDownlinkExplained mean that a queue or a lack of video explains that direction's losses.
func (l *Path) UpdateStates(now, inputTime eventloop.Time, isUplinkExplained, isDownlinkExplained bool) bool {
	hasOutage := now.Sub(inputTime) > maxSmallPacketGap
	hasUplinkChanged := l.Uplink.updateState(now, hasOutage || isUplinkExplained)
	return l.Downlink.updateState(now, hasOutage || isDownlinkExplained) || hasUplinkChanged
}

// GetStates returns the SizeLoss of each Direction.
func (l *Path) GetStates() [DirectionCount]SizeLoss {
	return [...]SizeLoss{l.Uplink.state, l.Downlink.state}
}
