package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// An empty node cannot tell whether it could carry calls again, so it returns on trial. A fault lasts minFaultPeriod
	// after its last sign. That doubles, up to maxFaultPeriod, whenever it recurs within maxFaultPeriod of its end.
	minFaultPeriod = time.Minute
	maxFaultPeriod = 16 * time.Minute
	// At most one in quarantineDivisor of a node and its peers is in quarantine, but one always may be.
	// When more nodes seem faulty, the cause is probably common to all, and the rest could not carry the load.
	quarantineDivisor = 3
	// entryRacePeriod is how long nodes take to see that too many have entered quarantine at once.
	// One that left later would only let another empty itself too.
	entryRacePeriod = 2 * time.Second
	// A node is starved after starvedStallCount stalls between which its recent stalls stay above maxRecentStall.
	// One or two pauses do not suffice, whatever their length.
	maxRecentStall    = 750 * time.Millisecond
	starvedStallCount = 3
	// lossMemory is how long a late reply counts as a sign that the node's network still loses packets.
	lossMemory = 20 * time.Second
)

// PeerHealth is what a node knows about one of its peers.
type PeerHealth struct {
	IsQuarantined, IsStalling bool
	// HasPrecedence orders two nodes that have entered quarantine at the same time. It is true for one of them.
	HasPrecedence bool
	// LateTime is when a reply of the peer was last late, or 0.
	LateTime eventloop.Time
}

// Quarantine decides whether a node that has found a fault of its own gives up its rooms.
type Quarantine struct {
	// finding waits for the next UpdateState, and cause is empty outside a quarantine.
	finding, cause                  wire.QuarantineCause
	findingTime, startTime, endTime eventloop.Time
	period                          time.Duration
	recentStall                     time.Duration
	stallCount                      int
}

// HasFault reports whether the node should get new work last, in quarantine or not.
func (q *Quarantine) HasFault(now eventloop.Time) bool {
	return q.cause != "" || q.findingTime != 0 && now.Sub(q.findingTime) < minFaultPeriod
}

// GetCause returns the cause of the quarantine, which is empty outside one.
func (q *Quarantine) GetCause() wire.QuarantineCause { return q.cause }

// ReportFault takes a finding. Only the next UpdateState acts on it, since a lasting fault is found again.
func (q *Quarantine) ReportFault(now eventloop.Time, cause wire.QuarantineCause) {
	q.finding, q.findingTime = cause, now
}

// CheckStalls takes how long the node has lately been kept from running. A rise is a new stall.
func (q *Quarantine) CheckStalls(now eventloop.Time, recentStall time.Duration) {
	if recentStall <= maxRecentStall {
		q.stallCount = 0
	} else if recentStall > q.recentStall {
		q.stallCount++
	}
	q.recentStall = recentStall
	if q.stallCount >= starvedStallCount {
		q.ReportFault(now, wire.CauseStalls)
	}
}

// UpdateState starts or ends the quarantine. peers are those whose processes run.
func (q *Quarantine) UpdateState(now eventloop.Time, peers []PeerHealth) {
	impairedCount := 0
	for _, peer := range peers {
		if (peer.IsQuarantined || peer.IsStalling) && (q.cause == "" || peer.HasPrecedence) {
			impairedCount++
		}
	}
	isAllowed := len(peers) > 0 && impairedCount < max(1, (len(peers)+1)/quarantineDivisor)
	overdueTime := now.Sub(q.findingTime) - q.period
	// In a cluster of busy machines most peers may always be late.
	isStillLossy := areMostPeersLate(peers, now.Add(-lossMemory)) && overdueTime < maxFaultPeriod
	switch {
	case q.cause == "" && q.finding != "" && isAllowed:
		if now.Sub(q.endTime) >= maxFaultPeriod {
			q.period = 0
		}
		q.cause, q.startTime, q.period = q.finding, now, min(max(2*q.period, minFaultPeriod), maxFaultPeriod)
	case q.cause == "":
	case !isAllowed && now.Sub(q.startTime) < entryRacePeriod, len(peers) == 0, overdueTime >= 0 && !isStillLossy:
		q.cause, q.endTime = "", now
	}
	q.finding = ""
}
