package connection

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// meterPeriod is the shortest time that a Meter covers, and half of the longest.
// A longer one gives a more exact loss rate, and shows a change later.
const meterPeriod = 3 * time.Second

// Meter counts the recent packets of one direction. Unlike an estimator, it attributes no loss to a cause.
type Meter struct {
	current, previous linkCounts
	// untaken, added to current, is what TakeSample has not returned.
	untaken quality.LinkSample
}

type linkCounts struct {
	startTime eventloop.Time
	// sentCount counts the packets whose outcome is known.
	sentCount, receivedCount, receivedBytes int
}

// HandleTick starts a new period when one is due.
func (m *Meter) HandleTick(now eventloop.Time) {
	if now.Sub(m.current.startTime) >= meterPeriod {
		m.addCurrent(&m.untaken, 1)
		m.previous, m.current = m.current, linkCounts{startTime: now}
	}
}

// AddArrival counts a packet of size bytes, which settles the outcome of sentCount packets.
func (m *Meter) AddArrival(sentCount, size int) {
	m.current.sentCount += sentCount
	m.current.receivedCount++
	m.current.receivedBytes += size
}

// GetFigures returns zeros if there is no measurement.
func (m *Meter) GetFigures(now eventloop.Time) (packetCount int, lossRate float64, throughput bwe.Bitrate) {
	packetCount, startTime := m.previous.sentCount+m.current.sentCount, m.previous.startTime
	if startTime == 0 {
		startTime = m.current.startTime
	}
	if packetCount == 0 || now == startTime {
		return 0, 0, 0
	}
	lostCount := max(packetCount-m.previous.receivedCount-m.current.receivedCount, 0)
	return packetCount, float64(lostCount) / float64(packetCount),
		bwe.ComputeBitrate(m.previous.receivedBytes+m.current.receivedBytes, now.Sub(startTime))
}

// AddLoss counts a packet that has not arrived.
func (m *Meter) AddLoss() { m.current.sentCount++ }

// TakeSample returns the counts since the previous call.
func (m *Meter) TakeSample() (sample quality.LinkSample) {
	sample, m.untaken = m.untaken, quality.LinkSample{}
	m.addCurrent(&sample, 1)
	m.addCurrent(&m.untaken, -1)
	return sample
}

func (m *Meter) addCurrent(sample *quality.LinkSample, factor int) {
	sample.SentCount += int64(factor * m.current.sentCount)
	sample.ReceivedCount += int64(factor * m.current.receivedCount)
	sample.ReceivedBytes += int64(factor * m.current.receivedBytes)
}
