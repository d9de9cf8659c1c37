// Package detector decides when a forwarding node has failed, and when it serves so badly that it should
// give up its rooms. Its types are pure state machines: observations and times go in, and decisions come out.
package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The delays count from the time at which the first unanswered heartbeat's reply was due.
const (
	// tickTolerance keeps the ordinary lateness of ticks from costing a whole tick.
	tickTolerance = 10 * time.Millisecond
	// inquiryDelay starts the witnesses and the client checks, so that their round trips end within MinTimeout.
	inquiryDelay = liveness.TickInterval - tickTolerance
	// inquiryInterval is the time between two rounds of witness requests.
	inquiryInterval = 200 * time.Millisecond
	// The timeout is latenessFactor times the lateness of the owner's recent replies, within these limits. It is
	// the larger part of the gap after a hang. A lower MinTimeout moves rooms on a virtual machine's first short
	// pause, and a higher maxTimeout would not restore audio within a second.
	MinTimeout     = 200 * time.Millisecond
	maxTimeout     = 450 * time.Millisecond
	latenessFactor = 4
	// contentionPeriod is how long one node's stall selects maxTimeout for all, since they may share its host or its load.
	contentionPeriod = 10 * time.Second
	// evidenceLifetime is how long a verdict or a client's response counts.
	evidenceLifetime = time.Second
	// checkInterval is the time between two checks of a room's clients.
	checkInterval = evidenceLifetime / 2

	// After a partition, TCP's next retransmission may take as long as the partition lasted, plus
	// firstRetransmissionTimeout. MaxBackoffPeriod bounds the wait for that.
	firstRetransmissionTimeout = 200 * time.Millisecond
	MaxBackoffPeriod           = 2 * time.Second
	// An answer that is more than maxAnswerLateness late may have waited for a partition to heal.
	maxAnswerLateness = 100 * time.Millisecond

	// minResponseCount is how many client responses a standby needs during the owner's media silence.
	// One can pass a lossy link by chance while the owner's do not. Each further one adds up to 20 ms.
	minResponseCount = 5
)

// Observation is what a standby knows about an owner and about itself at one instant.
type Observation struct {
	Now eventloop.Time
	// AnsweredTime is the send time of the latest heartbeat that the owner has answered.
	AnsweredTime eventloop.Time
	// Delay is how long a reply is overdue, and Lateness how late the recent ones have been.
	Delay, Lateness time.Duration
	// IsClosed means that the connection has failed, and IsMediaSilent that the owner hears no client.
	IsClosed, IsMediaSilent bool
	// IsOverCapacity means that the owner has more participants than its measured CPU use allows, so it may answer late.
	IsOverCapacity bool
	// RecentStall is how long the standby itself has lately been kept from running. It lengthens every
	// timeout: the owner probably lacks CPU time too, and a starved standby would serve no better.
	RecentStall time.Duration
	// PeerStallTime is when any node was last seen to return from a short stall, or 0.
	PeerStallTime eventloop.Time
	// MaxRoundTrip is the longest round trip from the standby to another node.
	MaxRoundTrip time.Duration
	// MayBePartitioned means that a partition around the standby's zone could explain the silence.
	// The local witnesses have then lost the owner too, while its clients have not.
	MayBePartitioned bool
}

// IsSuspicious reports whether the owner's silence calls for witnesses.
func (o *Observation) IsSuspicious() bool { return o.IsClosed || o.Delay >= inquiryDelay }

// GetTimeout returns the Delay from which the owner counts as silent.
func (o *Observation) GetTimeout() time.Duration {
	if o.IsOverCapacity || o.Now.Sub(o.PeerStallTime) < contentionPeriod {
		return maxTimeout + o.RecentStall
	}
	return min(max(latenessFactor*o.Lateness, MinTimeout), maxTimeout) + o.RecentStall
}

// GetStoreResponseLimit returns the time after which an answer from the store is late. A request
// may cross the zones on its way to a member, from there to the leader, and for the quorum.
func GetStoreResponseLimit(maxRoundTrip time.Duration) time.Duration {
	return maxAnswerLateness + 3*maxRoundTrip
}

// State is a standby's conclusion about an owner.
type State uint8

// The states, in order of certainty.
const (
	StateAlive State = iota
	// StateSuspected means that a reply is overdue.
	StateSuspected
	// StateSilent means that the timeout has passed and a witness agrees, but the standby may be the one cut off.
	StateSilent
	// StateFailed means that it is not. The standby takes the rooms whose clients it reaches.
	StateFailed
	// StateGone means that the owner's process has ended, or that it has lost clients who answer the standby.
	StateGone
)

// Assessment is the owner's state, and the evidence that the caller must request.
type Assessment struct {
	State State
	// NeedsWitnesses leads to HandleVerdict, NeedsStoreRead to HandleMajorityProof,
	// and NeedsClientChecks, for all the owner's rooms, to HandleClientResponse.
	NeedsWitnesses, NeedsStoreRead, NeedsClientChecks bool
}

// Watch weighs a standby's evidence about one owner. The zero value has none.
type Watch struct {
	inquiryTime eventloop.Time
	// verdictTimes holds, by verdict, the request time of the latest one.
	verdictTimes [wire.VerdictClosed + 1]eventloop.Time
	// vetoEndTime is when the next round of witnesses has had time to repeat the latest VerdictAlive.
	vetoEndTime eventloop.Time

	// majorityTime is that of the latest request that another zone or the store has answered,
	// and proofWaitStart is since when the standby has lacked such a proof, or 0.
	majorityTime, proofWaitStart eventloop.Time
	// backoffEndTime is until when the owner may seem silent because the standby was cut off.
	backoffEndTime eventloop.Time
	mediaLossTime  eventloop.Time

	// silence is the evidence from the owner's present media silence.
	silence struct {
		checkTime     eventloop.Time
		responseCount int
		// confirmationTime is when responseCount reached minResponseCount, or 0.
		confirmationTime eventloop.Time
	}
}

// HandleVerdict takes a witness's answer to the request of requestTime.
func (w *Watch) HandleVerdict(now, requestTime eventloop.Time, verdict wire.Verdict) {
	w.verdictTimes[verdict] = max(w.verdictTimes[verdict], requestTime)
	if verdict == wire.VerdictAlive {
		w.vetoEndTime = now.Add(inquiryInterval + liveness.WitnessTimeout)
	}
}

// HandleMajorityProof notes that the store, or a node of another zone, has answered a request of requestTime.
func (w *Watch) HandleMajorityProof(requestTime eventloop.Time) {
	w.majorityTime = max(w.majorityTime, requestTime)
}

// HandleReconnection notes that the standby has just been cut off for duration.
func (w *Watch) HandleReconnection(now eventloop.Time, duration time.Duration) {
	w.backoffEndTime = max(w.backoffEndTime, now.Add(min(duration+firstRetransmissionTimeout, MaxBackoffPeriod)))
}

// HandleMediaLoss takes a gateway's report that clients of silent owners have no media, which rules out a partition.
func (w *Watch) HandleMediaLoss(now eventloop.Time) { w.mediaLossTime = now }

// HandleClientResponse takes a response to a client check, and reports whether another is needed.
func (w *Watch) HandleClientResponse(now eventloop.Time) (needsCheck bool) {
	if w.silence.checkTime == 0 {
		return false
	}
	w.silence.responseCount++
	if w.silence.responseCount == minResponseCount {
		w.silence.confirmationTime = now
	}
	return w.silence.responseCount < minResponseCount
}

// AssessOwner must be called every liveness.TickInterval, and after each new piece of evidence.
func (w *Watch) AssessOwner(o *Observation) Assessment {
	var assessment Assessment
	if o.IsSuspicious() && o.Now.Sub(w.inquiryTime) >= inquiryInterval {
		w.inquiryTime, assessment.NeedsWitnesses = o.Now, true
	}
	if !o.IsMediaSilent {
		w.silence = Watch{}.silence
	} else if w.silence.confirmationTime == 0 && o.Now.Sub(w.silence.checkTime) >= checkInterval {
		w.silence.checkTime, assessment.NeedsClientChecks = o.Now, true
	}
	hasWitness := w.hasVerdict(o, wire.VerdictClosed) || w.hasVerdict(o, wire.VerdictSilent) && !w.isVetoed(o)
	switch {
	case o.IsClosed && w.hasVerdict(o, wire.VerdictClosed), w.hasLostClients(o):
		assessment.State = StateGone
	case hasWitness && o.Delay+tickTolerance >= o.GetTimeout():
		assessment.State, assessment.NeedsStoreRead = StateSilent, !w.updateMajority(o)
		if isCurrent(o, w.mediaLossTime) || !assessment.NeedsStoreRead && o.Now >= w.backoffEndTime {
			assessment.State = StateFailed
		}
	case o.IsSuspicious():
		assessment.State = StateSuspected
	}
	return assessment
}

// isCurrent reports whether evidence from evidenceTime concerns the owner's present silence.
func isCurrent(o *Observation, evidenceTime eventloop.Time) bool {
	return evidenceTime > o.AnsweredTime && o.Now.Sub(evidenceTime) < evidenceLifetime
}

// hasVerdict reports whether a witness has given verdict, and none has heard the owner since it was asked.
func (w *Watch) hasVerdict(o *Observation, verdict wire.Verdict) bool {
	return w.verdictTimes[verdict] > w.verdictTimes[wire.VerdictAlive] && isCurrent(o, w.verdictTimes[verdict])
}

// isVetoed keeps a near witness that has lost the owner from prevailing over a distant one that hears it.
func (w *Watch) isVetoed(o *Observation) bool {
	return w.verdictTimes[wire.VerdictAlive] > o.AnsweredTime && o.Now < w.vetoEndTime
}

// updateMajority reports whether the standby is known to be connected to the rest of the cluster.
func (w *Watch) updateMajority(o *Observation) (isInMajority bool) {
	isWaiting := w.proofWaitStart > o.AnsweredTime
	if o.MayBePartitioned && !isCurrent(o, w.majorityTime) {
		if !isWaiting {
			w.proofWaitStart = o.Now
		}
		return false
	}
	if isWaiting && o.Now.Sub(w.proofWaitStart) > GetStoreResponseLimit(o.MaxRoundTrip) {
		w.HandleReconnection(o.Now, o.Now.Sub(o.AnsweredTime))
	}
	w.proofWaitStart = 0
	return true
}

// hasLostClients reports whether the owner still hears no client some time after they have answered the standby.
// If their own links had failed, their packets have reached the owner by then.
func (w *Watch) hasLostClients(o *Observation) bool {
	margin := liveness.TickInterval + o.Lateness + o.RecentStall
	return w.silence.confirmationTime != 0 && o.AnsweredTime.Sub(w.silence.confirmationTime) >= margin
}
