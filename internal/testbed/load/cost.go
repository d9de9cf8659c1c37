package load

import (
	"context"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/latency"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// costSampleInterval bounds what the death of a node takes out of the measurement.
	costSampleInterval = 2 * time.Second
	// rampTime is how long the last joiner needs to reach its full bitrate.
	rampTime = 5 * time.Second
)

// NodeSample is one reading of a forwarding node. The zero value means that it did not answer.
type NodeSample struct {
	// CPUTime and Packets are cumulative within one run of the process.
	CPUTime       time.Duration
	Packets       uint64
	Participants  int
	ResidentBytes int64
	// SheddingLevel is the mean over the workers.
	SheddingLevel float64
	// ResidenceTimes is cumulative, and empty if the server does not measure it.
	ResidenceTimes latency.Histogram
}

// getWarmupTime returns when every room is at its full size and bitrate, but at most half of the run.
func getWarmupTime(plan *scenario.Plan) time.Duration {
	var lastJoin time.Duration
	for _, group := range plan.Scenario.Rooms {
		lastJoin = max(lastJoin, group.JoinStart+group.JoinOver)
	}
	return min(lastJoin+rampTime, plan.Duration/2)
}

func (c *localCluster) readNodeStatuses() []NodeSample {
	var samples []NodeSample
	for _, status := range c.readStatuses(c.GetProcesses(config.RoleSFU)) {
		samples = append(samples, newNodeSample(&status))
	}
	return samples
}

func newNodeSample(status *monitoring.Status) NodeSample {
	if status.SFU == nil {
		return NodeSample{}
	}
	sample := NodeSample{CPUTime: status.CPUTime, Participants: status.SFU.ParticipantCount, ResidentBytes: status.ResidentBytes}
	for _, worker := range status.SFU.Workers {
		sample.Packets += worker.PacketsIn + worker.PacketsOut
		sample.SheddingLevel += worker.SheddingLevel / float64(len(status.SFU.Workers))
		sample.ResidenceTimes.AddInterval(&latency.Histogram{}, &worker.ResidenceTimes)
	}
	return sample
}

// measureCost samples the nodes from start until ctx ends.
func measureCost(ctx context.Context, start eventloop.Time, readSamples func() []NodeSample) *report.Cost {
	var meter costMeter
	for next := start; sleepUntil(ctx, next) == nil; next = next.Add(costSampleInterval) {
		samples := readSamples()
		meter.addSamples(eventloop.ReadClock(), samples)
	}
	return meter.getCost()
}

// costMeter sums each node's intervals between two consecutive answers.
type costMeter struct {
	previous       []NodeSample
	previousTime   eventloop.Time
	residenceTimes latency.Histogram

	seconds, cpuSeconds, participantSeconds, residentByteSeconds, packets float64
	nodeSeconds, sheddingLevelSeconds                                     float64
}

func (m *costMeter) addSamples(now eventloop.Time, samples []NodeSample) {
	seconds := now.Sub(m.previousTime).Seconds()
	if m.previous != nil {
		m.seconds += seconds
	}
	for index, before := range m.previous {
		after := samples[index]
		if before.CPUTime == 0 || after.CPUTime < before.CPUTime || after.Packets < before.Packets {
			continue
		}
		m.cpuSeconds += (after.CPUTime - before.CPUTime).Seconds()
		m.residenceTimes.AddInterval(&before.ResidenceTimes, &after.ResidenceTimes)
		m.packets += float64(after.Packets - before.Packets)
		m.participantSeconds += seconds * float64(before.Participants+after.Participants) / 2
		m.nodeSeconds, m.sheddingLevelSeconds = m.nodeSeconds+seconds, m.sheddingLevelSeconds+seconds*after.SheddingLevel
		m.residentByteSeconds += seconds * float64(before.ResidentBytes+after.ResidentBytes) / 2
	}
	m.previous, m.previousTime = samples, now
}

func (m *costMeter) getCost() *report.Cost {
	return &report.Cost{
		ParticipantsPerCore:    computeRatio(m.participantSeconds, m.cpuSeconds),
		CPUNanosPerPacket:      computeRatio(m.cpuSeconds*1e9, m.packets),
		RSSBytesPerParticipant: computeRatio(m.residentByteSeconds, m.participantSeconds),
		PacketsPerSecond:       computeRatio(m.packets, m.seconds),
		SheddingLevel:          computeRatio(m.sheddingLevelSeconds, m.nodeSeconds),
		ResidenceP50Millis:     m.getResidenceMillis(0.5),
		ResidenceP99Millis:     m.getResidenceMillis(0.99),
	}
}

func (m *costMeter) getResidenceMillis(share float64) *float64 {
	if duration, ok := m.residenceTimes.GetQuantile(share); ok {
		return new(duration.Seconds() * 1000)
	}
	return nil
}

// computeRatio returns nil for a figure with no samples.
func computeRatio(dividend, divisor float64) *float64 {
	if divisor == 0 {
		return nil
	}
	return new(dividend / divisor)
}
