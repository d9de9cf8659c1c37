package gcc

import (
	"math"
	"slices"

	"github.com/curvato/steadycall/internal/media/bwe"
)

const (
	observationWindowLength = 15
	observationDecay        = 0.9
	minInherentLoss         = 0.001
	// Loss above toleratedLoss caps the rate at lossBalance / (loss - toleratedLoss).
	toleratedLoss = 0.05
	lossBalance   = 100 * bwe.Kbps
	// The likelihood favours higher capacities while the average loss is below biasLossLimit.
	biasLossLimit = 0.2
)

// observation is the outcome of at least observationDuration of sending.
type observation struct {
	sendRate                      bwe.Bitrate
	totalKilobytes, lostKilobytes float64
}

// channelModel explains loss as a constant share plus the excess of the send rate over a capacity.
type channelModel struct {
	capacity     bwe.Bitrate
	inherentLoss float64
}

func (m channelModel) getLossProbability(sendRate bwe.Bitrate) float64 {
	probability := m.inherentLoss
	if sendRate > m.capacity {
		probability += (1 - m.inherentLoss) * float64(sendRate-m.capacity) / float64(sendRate)
	}
	return min(max(probability, 1e-6), 1-1e-6)
}

func (m *channelModel) clampInherentLoss() {
	m.inherentLoss = min(max(m.inherentLoss, minInherentLoss), toleratedLoss+float64(lossBalance)/float64(m.capacity), 1)
}

// observationWindow holds recent observations, newest first, with their sizes scaled down by age.
type observationWindow struct {
	observations []observation
	averageLoss  float64
}

func (w *observationWindow) addObservation(newest observation) {
	for index := range w.observations {
		w.observations[index].totalKilobytes *= observationDecay
		w.observations[index].lostKilobytes *= observationDecay
	}
	w.observations = slices.Insert(w.observations[:min(len(w.observations), observationWindowLength-1)], 0, newest)
	w.averageLoss = w.computeAverageLoss()
}

// computeAverageLoss omits the best and the worst observation, unless the
// worst was sent at twice the median rate, which explains its loss.
func (w *observationWindow) computeAverageLoss() float64 {
	var rateArray [observationWindowLength]bwe.Bitrate
	var total, lost float64
	best, worst := w.observations[0], w.observations[0]
	for index, current := range w.observations {
		total, lost, rateArray[index] = total+current.totalKilobytes, lost+current.lostKilobytes, current.sendRate
		if current.lostKilobytes*worst.totalKilobytes > worst.lostKilobytes*current.totalKilobytes {
			worst = current
		}
		if current.lostKilobytes*best.totalKilobytes < best.lostKilobytes*current.totalKilobytes {
			best = current
		}
	}
	rates := rateArray[:len(w.observations)]
	slices.Sort(rates)
	if len(rates) <= 3 || best == worst || worst.sendRate >= 2*rates[len(rates)/2] {
		return lost / total
	}
	return (lost - best.lostKilobytes - worst.lostKilobytes) / (total - best.totalKilobytes - worst.totalKilobytes)
}

// fitModel improves model.inherentLoss by one damped Newton step, and returns the biased log-likelihood.
func (w *observationWindow) fitModel(model *channelModel) float64 {
	const stepSize = 0.75
	model.clampInherentLoss()
	var slope, curvature float64
	for _, current := range w.observations {
		probability := model.getLossProbability(current.sendRate)
		lostTerm := current.lostKilobytes / probability
		receivedTerm := (current.totalKilobytes - current.lostKilobytes) / (1 - probability)
		slope += lostTerm - receivedTerm
		curvature += lostTerm/probability + receivedTerm/(1-probability)
	}
	model.inherentLoss += stepSize * slope / curvature
	model.clampInherentLoss()

	kbps, lossMargin := convertToKbps(model.capacity), biasLossLimit-w.averageLoss
	bias := (0.0002*kbps + 0.02*math.Log1p(kbps)) * lossMargin / (0.002 + math.Abs(lossMargin))
	var likelihood, probability, logLost, logReceived float64
	for _, current := range w.observations {
		if next := model.getLossProbability(current.sendRate); next != probability {
			probability, logLost, logReceived = next, math.Log(next), math.Log(1-next)
		}
		likelihood += current.lostKilobytes*logLost + (current.totalKilobytes-current.lostKilobytes)*logReceived +
			bias*current.totalKilobytes
	}
	return likelihood
}

// getUpperBound returns the highest bitrate that the average loss allows.
func (w *observationWindow) getUpperBound() bwe.Bitrate {
	excessLoss := w.averageLoss - toleratedLoss
	if excessLoss < 1e-4 {
		return unlimitedBitrate
	}
	return lossBalance.Scale(1 / excessLoss)
}
