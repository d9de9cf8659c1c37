package bwe

import "time"

const (
	// A trial takes trialBlockCount blocks of trialBlockSize packets. One burst of loss rarely fills two blocks.
	trialBlockSize  = 20
	trialBlockCount = 2
	// minTrialLoss is the share of each block that must be lost.
	minTrialLoss = 0.2
	// maxTrialLossFall is the fall of the loss share that sampling noise explains.
	maxTrialLossFall = 0.25
	// A policer that still drops packets delivers more than maxTrialDelivery of what it delivered before the cut.
	maxTrialDelivery = 0.8
)

// lossWindow sums the outcomes of consecutive packets.
type lossWindow struct {
	span           time.Duration
	packetCount    int
	lostCount      int
	deliveredBytes int
	// runLength counts the latest consecutive losses.
	runLength, longestRunLength int
}

// addPacket takes a packet that was sent interval after the previous one.
func (w *lossWindow) addPacket(result *PacketResult, interval time.Duration) {
	w.span += interval
	w.packetCount++
	if result.IsReceived {
		w.deliveredBytes += result.Size
		w.runLength = 0
	} else {
		w.lostCount++
		w.runLength++
		w.longestRunLength = max(w.longestRunLength, w.runLength)
	}
}

// removeOutage returns the window without its longest run of losses, if that was an outage.
func (w lossWindow) removeOutage() lossWindow {
	if w.longestRunLength >= minOutagePackets {
		w.packetCount, w.lostCount = max(w.packetCount-w.longestRunLength, 1), w.lostCount-w.longestRunLength
	}
	return w
}

func (w *lossWindow) getLossShare() float64 { return float64(w.lostCount) / float64(w.packetCount) }

func (w *lossWindow) getDeliveredRate() Bitrate { return ComputeBitrate(w.deliveredBytes, w.span) }

// cutTrial tests whether a cut of the capacity ended the loss that caused it. A policer's loss falls with the rate.
// Random loss keeps its share, so that the delivered rate falls instead.
type cutTrial struct {
	// capacity is the one before the cut, or 0 if no trial is running.
	capacity             Bitrate
	before, after, block lossWindow
}

// addPacket takes a packet that was sent after the cut, interval after the previous one.
func (t *cutTrial) addPacket(result *PacketResult, interval time.Duration) {
	if t.capacity == 0 || t.isComplete() {
		return
	}
	t.after.addPacket(result, interval)
	t.block.addPacket(result, interval)
	if t.block.packetCount < trialBlockSize {
		return
	}
	if t.block.getLossShare() < minTrialLoss {
		*t = cutTrial{}
	}
	t.block = lossWindow{}
}

func (t *cutTrial) isComplete() bool { return t.after.packetCount == trialBlockCount*trialBlockSize }

// isLossRandom gives the result of a complete trial.
func (t *cutTrial) isLossRandom() bool {
	return t.after.getLossShare() > t.before.getLossShare()-maxTrialLossFall &&
		t.after.getDeliveredRate() < t.before.getDeliveredRate().Scale(maxTrialDelivery)
}
