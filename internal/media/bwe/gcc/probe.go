package gcc

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	probeDuration    = 15 * time.Millisecond
	minProbePackets  = 5
	maxProbeBitrate  = 5 * bwe.Mbps
	probeTimeout     = time.Second
	periodicInterval = 5 * time.Second
	// A result above furtherProbeThreshold of the probe's rate starts another at twice the result.
	furtherProbeThreshold = 0.7
	// A fall below largeDropThreshold allows one probe near the old rate within periodicInterval.
	largeDropThreshold = 0.66
)

// probeController decides when to probe and at what rate.
type probeController struct {
	estimate, demand bwe.Bitrate
	// isSuspended is set while the link is congested or loss limited.
	isSuspended bool
	pending     []bwe.Probe
	lastID      int

	lastProbeTime eventloop.Time
	// furtherProbeBitrate is not 0 while a result is awaited.
	furtherProbeBitrate bwe.Bitrate

	largeDropTime     eventloop.Time
	bitrateBeforeDrop bwe.Bitrate
	recoveryProbeTime eventloop.Time
}

func (c *probeController) setEstimate(now eventloop.Time, estimate bwe.Bitrate, isSuspended bool) {
	if estimate < c.estimate.Scale(largeDropThreshold) {
		c.largeDropTime, c.bitrateBeforeDrop = now, c.estimate
	}
	hasChanged := estimate != c.estimate
	c.estimate, c.isSuspended = estimate, isSuspended
	if hasChanged && c.furtherProbeBitrate != 0 && estimate > c.furtherProbeBitrate {
		c.addProbe(now, 2*estimate, true)
	}
}

// startDueProbes starts the probes that are due. limitStartTime is 0 unless the sender is application limited.
func (c *probeController) startDueProbes(now eventloop.Time, demand bwe.Bitrate, limitStartTime eventloop.Time, isPeriodic bool) {
	hasDemandChanged := demand != c.demand
	c.demand = demand
	if now.Sub(c.lastProbeTime) > probeTimeout {
		c.furtherProbeBitrate = 0
	}
	switch {
	case c.lastID == 0:
		c.addProbe(now, 3*c.estimate, true)
		c.addProbe(now, 6*c.estimate, true)
	case c.furtherProbeBitrate != 0 || limitStartTime == 0:
	case hasDemandChanged && c.estimate < demand:
		if demand < 2*c.estimate {
			c.addProbe(now, demand, false)
		}
		c.addProbe(now, 2*c.estimate, true)
	case isPeriodic && now.Sub(max(limitStartTime, c.lastProbeTime)) >= periodicInterval:
		c.addProbe(now, 2*c.estimate, true)
	}
}

func (c *probeController) requestRecoveryProbe(now eventloop.Time) {
	bitrate := c.bitrateBeforeDrop.Scale(decreaseFactor)
	if c.furtherProbeBitrate == 0 && bitrate.Scale(0.95) > c.estimate &&
		now.Sub(c.largeDropTime) < periodicInterval && now.Sub(c.recoveryProbeTime) > periodicInterval {
		c.recoveryProbeTime = now
		c.addProbe(now, bitrate, false)
	}
}

func (c *probeController) addProbe(now eventloop.Time, bitrate bwe.Bitrate, allowsFurther bool) {
	if c.isSuspended {
		return
	}
	limit := maxProbeBitrate
	if c.demand > 0 {
		limit = min(limit, 2*c.demand)
	}
	c.lastProbeTime, c.furtherProbeBitrate = now, 0
	if allowsFurther && bitrate < limit {
		c.furtherProbeBitrate = bitrate.Scale(furtherProbeThreshold)
	}
	bitrate = min(bitrate, limit)
	c.lastID++
	c.pending = append(c.pending,
		bwe.Probe{ID: c.lastID, Bitrate: bitrate, MinBytes: bitrate.GetBytes(probeDuration), MinPackets: minProbePackets})
}

func (c *probeController) popProbe() (probe bwe.Probe, isDue bool) {
	if len(c.pending) == 0 {
		return bwe.Probe{}, false
	}
	probe = c.pending[0]
	c.pending = slices.Delete(c.pending, 0, 1)
	return probe, true
}

// minProbeDelivery is the share of a probe's packets and bytes that must arrive.
const minProbeDelivery = 0.8

type probeCluster struct {
	bwe.Probe
	first, lastSent, lastArrived bwe.PacketResult
	packetCount, totalSize       int
}

// probeEstimator measures the delivery rate of recent probes.
type probeEstimator struct{ clusters [4]probeCluster }

func (p *probeEstimator) addProbe(probe bwe.Probe) {
	p.clusters[probe.ID%len(p.clusters)] = probeCluster{Probe: probe}
}

// addPacket takes received probe packets in arrival order. It returns the
// probe's result so far, or 0 if there is no valid one.
func (p *probeEstimator) addPacket(packet *bwe.PacketResult) bwe.Bitrate {
	cluster := &p.clusters[packet.ProbeID%len(p.clusters)]
	if cluster.ID != packet.ProbeID {
		return 0
	}
	if cluster.packetCount == 0 {
		cluster.first = *packet
	}
	cluster.first.SendTime = min(cluster.first.SendTime, packet.SendTime)
	if packet.SendTime > cluster.lastSent.SendTime {
		cluster.lastSent = *packet
	}
	cluster.lastArrived = *packet
	cluster.packetCount++
	cluster.totalSize += packet.Size

	sendDuration := cluster.lastSent.SendTime.Sub(cluster.first.SendTime)
	arrivalDuration := cluster.lastArrived.ArrivalTime - cluster.first.ArrivalTime
	if float64(cluster.packetCount) < minProbeDelivery*float64(cluster.MinPackets) ||
		float64(cluster.totalSize) < minProbeDelivery*float64(cluster.MinBytes) ||
		min(sendDuration, arrivalDuration) <= 0 || max(sendDuration, arrivalDuration) > probeTimeout {
		return 0
	}
	sendRate := bwe.ComputeBitrate(cluster.totalSize-cluster.lastSent.Size, sendDuration)
	arrivalRate := bwe.ComputeBitrate(cluster.totalSize-cluster.first.Size, arrivalDuration)
	switch {
	case arrivalRate > 2*sendRate:
		return 0
	case arrivalRate < sendRate.Scale(0.9):
		// The probe saturated the link, so leave a margin below its capacity.
		return arrivalRate.Scale(0.95)
	default:
		return min(sendRate, arrivalRate)
	}
}
