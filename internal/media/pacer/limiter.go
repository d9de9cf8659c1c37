package pacer

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Window is the interval over which sent bytes are bounded by the estimate.
	Window = 2 * time.Second
	// tolerance is the permitted ratio of bytes to the integrated estimate. The
	// promise is 1.10; the difference absorbs the millisecond resolution of reports.
	tolerance   = 1.085
	binDuration = 100 * time.Millisecond
	binCount    = int(Window/binDuration) + 1
	// floorAllowance is in bytes per second.
	floorAllowance = tolerance * float64(bwe.MinEstimate) / 8
)

// Limiter enforces the bitrate promise: in every Window, sent bytes stay within
// tolerance of the integral of the reported estimate. That includes windows
// which end in the future, where the estimate may fall to bwe.MinEstimate.
//
// Let level(t) = bytes(t) - tolerance * integral(estimate - MinEstimate). A
// window that starts at s is safe, whatever follows, if level(now) - level(s)
// is at most floorAllowance * Window. So one sliding minimum of level decides.
// The zero value has reported no estimate yet.
type Limiter struct {
	level      float64
	levelTime  eventloop.Time
	drainRate  float64
	binMinimum [binCount]float64
	bin        int64
	// closedMinimum is the minimum of every bin but the current one.
	closedMinimum float64
}

// ReportEstimate records that a packet sent at now told the receiver this estimate.
func (l *Limiter) ReportEstimate(now eventloop.Time, estimate bwe.Bitrate) {
	l.advanceLevel(now)
	l.drainRate = tolerance * float64(estimate-bwe.MinEstimate) / 8
}

// Charge records size bytes sent at now.
func (l *Limiter) Charge(now eventloop.Time, size int) {
	l.advanceLevel(now)
	l.level += float64(size)
}

// GetHeadroom returns the bytes that may be sent at now.
func (l *Limiter) GetHeadroom(now eventloop.Time) int {
	l.advanceLevel(now)
	minimum := min(l.closedMinimum, l.binMinimum[l.bin%int64(binCount)])
	return int(minimum + floorAllowance*Window.Seconds() - l.level)
}

// GetDelay returns the time after which deficit more bytes of headroom may exist.
func (l *Limiter) GetDelay(deficit int) time.Duration {
	return time.Duration(min(float64(deficit)/max(l.drainRate, 1), binDuration.Seconds()/4) * float64(time.Second))
}

func (l *Limiter) advanceLevel(now eventloop.Time) {
	if now == l.levelTime {
		return
	}
	if bin := int64(now) / int64(binDuration); bin != l.bin {
		for l.bin = max(l.bin, bin-int64(binCount)); l.bin < bin; l.bin++ {
			l.drainUntil(eventloop.Time((l.bin + 1) * int64(binDuration)))
			l.binMinimum[(l.bin+1)%int64(binCount)] = l.level
		}
		l.closedMinimum = math.Inf(1)
		for _, minimum := range l.binMinimum {
			l.closedMinimum = min(l.closedMinimum, minimum)
		}
	}
	l.drainUntil(now)
}

func (l *Limiter) drainUntil(end eventloop.Time) {
	l.level -= l.drainRate * end.Sub(l.levelTime).Seconds()
	l.levelTime = end
	minimum := &l.binMinimum[l.bin%int64(binCount)]
	*minimum = min(*minimum, l.level)
}
