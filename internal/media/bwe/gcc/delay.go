package gcc

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

type linkState uint8

const (
	linkNormal linkState = iota
	linkUnderused
	linkOverused
)

const (
	groupDuration    = 5 * time.Millisecond
	maxBurstDuration = 100 * time.Millisecond
	// streamTimeout restarts the detector after silence, and clockJumpLimit
	// after a step of the receiver's clock, as at a takeover.
	streamTimeout  = 2 * time.Second
	clockJumpLimit = 3 * time.Second

	trendWindowLength = 20
	delaySmoothing    = 0.9
	trendGain         = 4
	maxTrendScale     = 60

	initialThreshold   = 12.5
	minThreshold       = 6
	maxThreshold       = 600
	thresholdUpGain    = 0.0087
	thresholdDownGain  = 0.039
	maxThresholdOffset = 15
	minOveruseMillis   = 10
)

// packetGroup is a run of packets that were sent, or that arrived, as one burst.
type packetGroup struct {
	firstSendTime, lastSendTime       eventloop.Time
	firstArrivalTime, lastArrivalTime time.Duration
	feedbackTime                      eventloop.Time
}

type delaySample struct{ arrivalMillis, delayMillis float64 }

// delayDetector classifies the link by the slope of one-way delay over packet groups.
type delayDetector struct {
	state             linkState
	previous, current packetGroup

	samples          [trendWindowLength]delaySample
	sampleCount      int
	arrivalMillis    float64
	accumulatedDelay float64
	smoothedDelay    float64

	previousTrend float64
	threshold     float64
	overuseMillis float64
	overuseCount  int
}

func newDelayDetector() delayDetector { return delayDetector{threshold: initialThreshold} }

func (d *delayDetector) addPacket(now eventloop.Time, packet *bwe.PacketResult) {
	group := &d.current
	elapsed := now.Sub(group.feedbackTime)
	arrivalDelta := packet.ArrivalTime - group.lastArrivalTime
	if elapsed > streamTimeout || (arrivalDelta-elapsed).Abs() >= clockJumpLimit {
		*d = newDelayDetector()
	} else if packet.SendTime < group.firstSendTime {
		return
	}
	sendDelta := packet.SendTime.Sub(group.lastSendTime)
	isBurst := sendDelta == 0 || arrivalDelta < sendDelta && arrivalDelta <= groupDuration &&
		packet.ArrivalTime-group.firstArrivalTime < maxBurstDuration
	if group.feedbackTime == 0 || !isBurst && packet.SendTime.Sub(group.firstSendTime) > groupDuration {
		if d.previous.feedbackTime != 0 && group.lastArrivalTime >= d.previous.lastArrivalTime {
			d.addDelta(convertToMillis(group.lastSendTime.Sub(d.previous.lastSendTime)),
				convertToMillis(group.lastArrivalTime-d.previous.lastArrivalTime))
		}
		d.previous = *group
		*group = packetGroup{firstSendTime: packet.SendTime, firstArrivalTime: packet.ArrivalTime}
	}
	group.lastSendTime = max(group.lastSendTime, packet.SendTime)
	group.lastArrivalTime, group.feedbackTime = packet.ArrivalTime, now
}

func convertToMillis(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func (d *delayDetector) addDelta(sendMillis, arrivalMillis float64) {
	d.arrivalMillis += arrivalMillis
	d.accumulatedDelay += arrivalMillis - sendMillis
	d.smoothedDelay = delaySmoothing*d.smoothedDelay + (1-delaySmoothing)*d.accumulatedDelay
	d.samples[d.sampleCount%trendWindowLength] = delaySample{d.arrivalMillis, d.smoothedDelay}
	d.sampleCount++
	trend := d.previousTrend
	if d.sampleCount >= trendWindowLength {
		trend = d.fitTrend()
	}
	scaledTrend := float64(min(d.sampleCount, maxTrendScale)) * trend * trendGain
	switch {
	case scaledTrend > d.threshold:
		if d.overuseMillis == 0 {
			d.overuseMillis = sendMillis / 2
		} else {
			d.overuseMillis += sendMillis
		}
		d.overuseCount++
		if d.overuseMillis > minOveruseMillis && d.overuseCount > 1 && trend >= d.previousTrend {
			d.state, d.overuseMillis, d.overuseCount = linkOverused, 0, 0
		}
	case scaledTrend < -d.threshold:
		d.state, d.overuseMillis, d.overuseCount = linkUnderused, 0, 0
	default:
		d.state, d.overuseMillis, d.overuseCount = linkNormal, 0, 0
	}
	d.previousTrend = trend
	d.adaptThreshold(math.Abs(scaledTrend), arrivalMillis)
}

// fitTrend returns the least-squares slope of the samples.
func (d *delayDetector) fitTrend() float64 {
	var sumX, sumY, sumXY, sumXX float64
	for _, sample := range &d.samples {
		x, y := sample.arrivalMillis-d.arrivalMillis, sample.delayMillis-d.smoothedDelay
		sumX, sumY, sumXY, sumXX = sumX+x, sumY+y, sumXY+x*y, sumXX+x*x
	}
	denominator := trendWindowLength*sumXX - sumX*sumX
	if denominator == 0 {
		return d.previousTrend
	}
	return (trendWindowLength*sumXY - sumX*sumY) / denominator
}

func (d *delayDetector) adaptThreshold(magnitude, elapsedMillis float64) {
	if magnitude > d.threshold+maxThresholdOffset {
		return
	}
	gain := thresholdUpGain
	if magnitude < d.threshold {
		gain = thresholdDownGain
	}
	d.threshold += gain * (magnitude - d.threshold) * min(elapsedMillis, 100)
	d.threshold = min(max(d.threshold, minThreshold), maxThreshold)
}
