package uplink

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// paddingFailureWindow covers the 15 s for which a node delays the top layer, and the time that it needs to detect a policer.
	paddingFailureWindow = 30 * time.Second
	// Each failure multiplies the backoff by paddingBackoffFactor. It is reset once no padding has been needed for minPaddingBackoff.
	minPaddingBackoff    = time.Minute
	maxPaddingBackoff    = 16 * time.Minute
	paddingBackoffFactor = 4
)

// paddingBackoff suspends padding after which the node has stopped a layer. Padding passes a policer on its
// burst allowance, so the node starts a layer that does not fit, and each start and stop costs a keyframe.
type paddingBackoff struct {
	// layerCount is the number of active camera layers. It last fell at stopTime.
	layerCount int
	stopTime   eventloop.Time
	// paddedLayerCount layers were active when padding was last sent, at paddingTime. It is 0 once that has counted as a failure.
	paddedLayerCount int
	paddingTime      eventloop.Time
	neededTime       eventloop.Time
	// Until endTime, only fewer than failedLayerCount layers are padded, so that the layers that did fit return.
	failedLayerCount int
	endTime          eventloop.Time
	duration         time.Duration
}

// recordLayerCount takes the number of active layers.
func (b *paddingBackoff) recordLayerCount(now eventloop.Time, layerCount int) {
	if layerCount < b.layerCount {
		b.stopTime = now
	}
	b.layerCount = layerCount
}

// recordPadding notes that the pacer is padding.
func (b *paddingBackoff) recordPadding(now eventloop.Time) {
	b.paddedLayerCount, b.paddingTime = b.layerCount, now
}

// pollSuspension reports whether padding is suspended. It is called only while the budget leaves no room for a stopped layer.
func (b *paddingBackoff) pollSuspension(now eventloop.Time) bool {
	if now.Sub(b.neededTime) > minPaddingBackoff {
		b.duration, b.endTime = 0, 0
	}
	b.neededTime = now
	if b.paddedLayerCount > 0 && b.stopTime > b.paddingTime && now.Sub(b.paddingTime) < paddingFailureWindow {
		b.duration = min(max(b.duration*paddingBackoffFactor, minPaddingBackoff), maxPaddingBackoff)
		b.failedLayerCount, b.paddedLayerCount, b.endTime = b.paddedLayerCount, 0, now.Add(b.duration)
	}
	return now < b.endTime && b.layerCount >= b.failedLayerCount
}
