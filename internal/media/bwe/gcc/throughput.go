package gcc

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The throughput window holds at least minWindowPackets and minWindowDuration,
// within maxWindowPackets and maxWindowDuration.
const (
	requiredWindowPackets = 10
	minWindowPackets      = 20
	maxWindowPackets      = 500
	minWindowDuration     = time.Second
	maxWindowDuration     = 5 * time.Second
)

type acknowledgedPacket struct {
	sendTime    eventloop.Time
	arrivalTime time.Duration
	size        int
}

// throughputEstimator measures the acknowledged bitrate. It discounts the
// longest arrival gap, and never exceeds the send rate.
type throughputEstimator struct {
	// packets[start:] is the window, in arrival order.
	packets   []acknowledgedPacket
	start     int
	totalSize int
	// bitrate is the result of the last updateBitrate.
	bitrate bwe.Bitrate
}

func (t *throughputEstimator) addPacket(packet *bwe.PacketResult) {
	if count := len(t.packets); count > 0 && t.packets[count-1].arrivalTime-packet.ArrivalTime > time.Second {
		t.packets, t.start, t.totalSize = t.packets[:0], 0, 0
	}
	if len(t.packets) == cap(t.packets) && t.start > len(t.packets)/4 {
		t.packets, t.start = t.packets[:copy(t.packets, t.packets[t.start:])], 0
	}
	t.packets = append(t.packets, acknowledgedPacket{packet.SendTime, packet.ArrivalTime, packet.Size})
	t.totalSize += packet.Size
	for {
		count, duration := len(t.packets)-t.start, packet.ArrivalTime-t.packets[t.start].arrivalTime
		if count <= maxWindowPackets && duration <= maxWindowDuration &&
			(count <= minWindowPackets || duration <= minWindowDuration) {
			return
		}
		t.totalSize -= t.packets[t.start].size
		t.start++
	}
}

// updateBitrate returns the throughput, or 0 if the window has too few packets.
func (t *throughputEstimator) updateBitrate() bwe.Bitrate {
	window := t.packets[t.start:]
	if len(window) < requiredWindowPackets {
		t.bitrate = 0
		return 0
	}
	var longestGap, secondLongestGap time.Duration
	for index := 1; index < len(window); index++ {
		if gap := window[index].arrivalTime - window[index-1].arrivalTime; gap > secondLongestGap {
			longestGap, secondLongestGap = max(longestGap, gap), min(longestGap, gap)
		}
	}
	first, last := &window[0], &window[len(window)-1]
	arrivalDuration := last.arrivalTime - first.arrivalTime - longestGap + secondLongestGap
	t.bitrate = min(bwe.ComputeBitrate(t.totalSize-first.size, max(arrivalDuration, time.Millisecond)),
		bwe.ComputeBitrate(t.totalSize-last.size, max(last.sendTime.Sub(first.sendTime), time.Millisecond)))
	return t.bitrate
}

// The sender is application limited from when its unused budget, at
// budgetUtilization of the estimate, passes limitStartLevel of budgetDuration
// until it falls below limitStopLevel.
const (
	budgetUtilization = 0.65
	budgetDuration    = 500 * time.Millisecond
	limitStartLevel   = 0.8
	limitStopLevel    = 0.5
	// recentLimitDuration is how long after such a period a recovery probe is allowed.
	recentLimitDuration = 3 * time.Second
)

// applicationLimitDetector detects periods in which the sender uses much less than the estimate.
type applicationLimitDetector struct {
	// startTime is 0 unless the sender is application limited.
	startTime, endTime eventloop.Time
	lastSendTime       eventloop.Time
	unusedBytes        float64
}

func (d *applicationLimitDetector) isLimited() bool { return d.startTime != 0 }

func (d *applicationLimitDetector) wasLimitedRecently(now eventloop.Time) bool {
	return d.isLimited() || now.Sub(d.endTime) < recentLimitDuration
}

func (d *applicationLimitDetector) handleSent(now eventloop.Time, size int, estimate bwe.Bitrate) {
	if d.lastSendTime == 0 {
		d.lastSendTime = now
	}
	bytesPerNanosecond := float64(estimate) * (budgetUtilization / 8 / float64(time.Second))
	limit := bytesPerNanosecond * float64(budgetDuration)
	d.unusedBytes = max(d.unusedBytes-float64(size), -limit)
	d.unusedBytes = min(d.unusedBytes+bytesPerNanosecond*float64(now-d.lastSendTime), limit)
	d.lastSendTime = now
	if !d.isLimited() && d.unusedBytes > limitStartLevel*limit {
		d.startTime = now
	} else if d.isLimited() && d.unusedBytes < limitStopLevel*limit {
		d.startTime, d.endTime = 0, now
	}
}
