package detector

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// minExcessShare is by how much an owner's share of late checks must exceed its standbys'. Repair
	// hides a smaller loss, and a lower limit starts more comparisons on healthy nodes.
	minExcessShare = 0.08
	// minExcessLoss is by how much the owner's loss of media must exceed that share too. Checks that are only
	// delayed prove nothing: a queue for each flow, anywhere on the way, delays the owner's media and not a standby.
	minExcessLoss = 0.05
	// minAffectedClients is the least excess, in clients whose every check is late. It leaves a margin for noise.
	minAffectedClients = 1.3
	// idleSampleTime is the period over which a lasting loss of media is averaged before it starts a comparison.
	idleSampleTime = time.Second
	// baselineSmoothing is the weight with which such a period lowers the expected share.
	baselineSmoothing = 0.1
	// minStandardScore is the significance that the excess needs in each of two samples.
	// A lower one finds a fault with fewer checks, and now and then empties a healthy node.
	minStandardScore = 3.2
	// confirmationTime is how long the excess must last in the second sample. A standby's reports lag by up to half of it.
	confirmationTime = 600 * time.Millisecond
	// A comparison has no verdict before minCheckCount checks on each side, and none after comparisonTimeout.
	minCheckCount     = 30
	comparisonTimeout = 20 * time.Second
	// minExcessCount late checks, beyond twice the standbys' share, move a room in which a client has had to rejoin.
	minExcessCount = 3
	// seriesGap outlasts the rejoins that one burst of loss causes.
	seriesGap = 5 * time.Second
	// Up to maxTrialClients give too few checks for a timely verdict. Their rooms move on trial once they have lost
	// minTrialLoss of their media for trialTime. Lower limits move a small node's rooms for its weak links.
	maxTrialClients = 12
	minTrialLoss    = 0.2
	trialTime       = 2 * time.Second
)

// Comparison finds an owner whose own network loses packets. When its sessions lose unusually much media, it
// and its standbys check the same clients at the same time. Trouble on the clients' side affects both.
type Comparison struct {
	// baselineShare is the share of late checks that the clients' links explain.
	baselineShare float64

	// startTime is 0 while no comparison runs, and verdictTime is since when the owner has seemed faulty, or 0.
	startTime, verdictTime eventloop.Time
	// own and standby count from sampleTime.
	own, standby wire.CheckCounts
	sampleTime   eventloop.Time
	// seriesOwn and seriesStandby span the comparisons that follow each other within seriesGap.
	seriesOwn, seriesStandby wire.CheckCounts
	seriesEndTime            eventloop.Time
	// media holds the latest totals, and earlierMedia those of sampleTime.
	media, earlierMedia LossReports
	// isSecondSample means that the counts have started again after a first excess. The
	// start of trouble at the clients causes one too, since the owner counts it first.
	isSecondSample bool
	// reportTimes holds, by room, when its standby last reported.
	reportTimes map[string]eventloop.Time
}

// IsRunning reports whether the owner and its standbys must measure their paths.
func (c *Comparison) IsRunning() bool { return c.startTime != 0 }

// StartComparison starts a comparison, unless one is running.
func (c *Comparison) StartComparison(now eventloop.Time) {
	if !c.IsRunning() {
		c.startTime, c.verdictTime, c.isSecondSample = now, 0, false
		c.reportTimes = map[string]eventloop.Time{}
		if now >= c.seriesEndTime {
			c.seriesOwn, c.seriesStandby = wire.CheckCounts{}, wire.CheckCounts{}
		}
		c.startSample(now)
	}
}

func (c *Comparison) startSample(now eventloop.Time) {
	c.own, c.standby, c.earlierMedia, c.sampleTime = wire.CheckCounts{}, wire.CheckCounts{}, c.media, now
}

// HandleMediaLoss takes the totals of the owner's sessions, and may start a comparison.
func (c *Comparison) HandleMediaLoss(now eventloop.Time, totals LossReports) {
	c.media = totals
	if c.IsRunning() || now.Sub(c.sampleTime) < idleSampleTime {
		return
	}
	if loss := c.getMediaLoss(); loss >= c.baselineShare+minExcessShare {
		c.StartComparison(now)
	} else {
		c.baselineShare -= max(0, c.baselineShare-loss) * baselineSmoothing
		c.startSample(now)
	}
}

// getMediaLoss returns the sessions' mean share of lost packets in this sample.
func (c *Comparison) getMediaLoss() float64 {
	return (c.media.ShareSum - c.earlierMedia.ShareSum) / float64(max(1, c.media.TotalCount-c.earlierMedia.TotalCount))
}

// HandleOverload discards the evidence so far, because the owner lacks CPU time and delays checks itself.
// Emptying such a node would only overload its standbys too.
func (c *Comparison) HandleOverload() { c.startTime, c.seriesEndTime = 0, 0 }

// HandleStandbyChecks takes a standby's report on a room.
func (c *Comparison) HandleStandbyChecks(now eventloop.Time, room string, checks wire.CheckCounts) {
	if c.IsRunning() {
		c.reportTimes[room], c.seriesEndTime = now, now.Add(seriesGap)
		c.seriesStandby.Add(checks)
		c.standby.Add(checks)
	}
}

// HandleOwnChecks takes the owner's measurement of a room. It counts only while the standby measures too.
func (c *Comparison) HandleOwnChecks(now eventloop.Time, room string, checks wire.CheckCounts) {
	if c.IsRunning() && now.Sub(c.reportTimes[room]) < confirmationTime/2 {
		c.seriesOwn.Add(checks)
		c.own.Add(checks)
	}
}

// AdvanceComparison ends a comparison that has a verdict, and reports whether it is against the owner.
// The excess must be more than one of the clientCount clients could cause, whose two paths may differ.
func (c *Comparison) AdvanceComparison(now eventloop.Time, clientCount int) (isOwnerFaulty bool) {
	if !c.IsRunning() {
		return false
	}
	isHealthy := now.Sub(c.startTime) > comparisonTimeout
	if min(c.own.TotalCount, c.standby.TotalCount) >= minCheckCount {
		c.baselineShare = getLateShare(c.standby)
		excess, standardError := getLateShare(c.own)-c.baselineShare, c.getStandardError()
		isMediaIntact := c.getMediaLoss() < c.baselineShare+minExcessLoss
		switch {
		case excess < max(minExcessShare, minStandardScore*standardError, minAffectedClients/float64(clientCount)),
			isMediaIntact:
			c.verdictTime = 0
		case !c.isSecondSample:
			c.isSecondSample = true
			c.startSample(now)
		case c.verdictTime == 0:
			c.verdictTime = now
		}
		// A lost check is counted later than an answered one, so the first reports of a sample may hold none.
		isHealthy = isHealthy ||
			(excess+standardError < minExcessShare || isMediaIntact) && now.Sub(c.sampleTime) >= confirmationTime
	}
	isOwnerFaulty = c.verdictTime != 0 && now.Sub(c.verdictTime) >= confirmationTime
	if isHealthy || isOwnerFaulty {
		c.startTime = 0
	}
	return isOwnerFaulty
}

// SuggestsTrialMove reports whether the owner of only clientCount clients is probably faulty.
func (c *Comparison) SuggestsTrialMove(now eventloop.Time, clientCount int) bool {
	own, standby := c.GetLateShares()
	hasSample := c.IsRunning() && now.Sub(c.sampleTime) >= trialTime && c.standby.TotalCount >= minCheckCount/2
	return hasSample && clientCount <= maxTrialClients &&
		c.getMediaLoss() >= standby+minTrialLoss && own >= 2*standby+minExcessShare
}

// AreStandbysSpared reports whether the standbys have missed the loss behind the recent comparisons. Congestion
// control reduces a rate limit to short bursts of loss, none of which need yield a verdict.
func (c *Comparison) AreStandbysSpared(now eventloop.Time) bool {
	share := getLateShare(c.seriesStandby)
	isOwnerWorse := float64(c.seriesOwn.LateCount) >= 2*share*float64(c.seriesOwn.TotalCount)+minExcessCount
	return now < c.seriesEndTime && c.seriesStandby.TotalCount >= minCheckCount && isOwnerWorse
}

// GetLateShares returns the result of the latest comparison.
func (c *Comparison) GetLateShares() (own, standby float64) {
	return getLateShare(c.own), getLateShare(c.standby)
}

func getLateShare(checks wire.CheckCounts) float64 {
	return float64(checks.LateCount) / float64(max(checks.TotalCount, 1))
}

// getStandardError returns that of the difference between the two shares, if both networks are alike.
func (c *Comparison) getStandardError() float64 {
	pooled := c.own
	pooled.Add(c.standby)
	share := getLateShare(pooled)
	return math.Sqrt(share * (1 - share) * (1/float64(c.own.TotalCount) + 1/float64(c.standby.TotalCount)))
}
