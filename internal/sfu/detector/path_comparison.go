package detector

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// MinSuspiciousLoss makes an owner compare its paths with the standbys', if it loses that share of all that
	// it sends, or half of its clients do in either direction.
	MinSuspiciousLoss = 0.09
	// minLostCount, in one measurement, keeps the loss of calls that have ended from counting.
	minLostCount = 0.5
	// maxMeasuredCount is the number of clients in one round.
	maxMeasuredCount = 16
	// A path is worse than another if it loses minExcessLoss probes more than twice as many.
	// That holds for 96% of paths with 25% loss.
	minExcessLoss = 4
	// confirmationCount rounds in a row must find a fault. One round can meet a burst of loss,
	// or the end of a client's outage.
	confirmationCount = 2
	// One round suffices if the loss outlasts it, and three quarters of its paths are worse, among them minDecisiveCount
	// in minDecisiveRoomCount rooms. After a second round, video could not return within 5 s of the first rejoins.
	minDecisiveCount, minDecisiveRoomCount = 6, 3
	// roundTimeout allows for the standbys' reports, and roundInterval is the pause after a
	// round that needs no confirmation.
	roundTimeout  = mediaplane.PathMeasurementDuration + 1500*time.Millisecond
	roundInterval = 5 * time.Second
	// MaxComparedDemand is the share of its CPU from which a node's own load can cause loss, and
	// its rooms would overload the standbys too.
	MaxComparedDemand = 0.85
)

// pathComparison measures, in rounds, whether this node loses more probes to clients than other nodes do.
// An owner compares itself with its standbys. A node that has lost its rooms measures the clients for which it stands by.
type pathComparison struct {
	// isSuspected selects the second kind of round.
	isSuspected bool
	// samples are those of the running round, which ends at dueTime. Otherwise the next may start then.
	samples []*pathSample
	dueTime eventloop.Time
	// lossTime is when the loss last became suspicious, and hasLoss means that it still is.
	lossTime eventloop.Time
	hasLoss  bool
	// faultCount counts the latest rounds in a row that have found a fault, and clearCount all others.
	faultCount, clearCount int
}

// pathSample holds the lost probes of this node and of another to one client. A count is -1 until it is reported.
type pathSample struct {
	key, otherKey             mediaplane.SessionKey
	identity                  string
	lostCount, otherLostCount int
}

func (s *pathSample) isPending() bool { return s.lostCount < 0 || s.otherLostCount < 0 }

// Round is a kind of path comparison.
type Round int

const (
	// NoRound means that none is due.
	NoRound Round = iota
	// OwnerRound compares this node with the standbys of its rooms.
	OwnerRound
	// StandbyRound measures clients whose media their owner exchanges with little loss.
	StandbyRound
)

// LossObservation is the loss of the node's own rooms.
type LossObservation struct {
	// IsOverloaded means that the node's load may be the cause.
	IsOverloaded bool
	// ReportedCount is the sent packets that feedback covers in one measurement, and LostCount the lost ones among them.
	ReportedCount, LostCount float64
	Clients                  ClientLosses
}

// PathTarget is one client of a round.
type PathTarget struct {
	// Key names the session on this node, and StandbyKey on the standby of an OwnerRound.
	Key, StandbyKey mediaplane.SessionKey
	Identity        string
}

// AdvanceComparison finishes the running round if it is over. If it returns a Round, the caller must call StartRound.
func (p *MediaPath) AdvanceComparison(loss LossObservation) Round {
	c, now := &p.comparison, p.loop.Now()
	if loss.IsOverloaded {
		c.samples, c.faultCount = nil, 0
		return NoRound
	}
	if isSuspected := p.HasFault() || p.hasLostRoomsInSilence(); isSuspected != c.isSuspected {
		c.samples, c.faultCount, c.isSuspected = nil, 0, isSuspected
	}
	hadLoss := c.hasLoss
	if c.hasLoss = loss.LostCount > max(MinSuspiciousLoss*loss.ReportedCount, minLostCount); c.hasLoss && !hadLoss &&
		loss.Clients.ClientCount >= minDecisiveCount {
		c.lossTime = now
	}
	if len(c.samples) > 0 && (now >= c.dueTime || !slices.ContainsFunc(c.samples, (*pathSample).isPending)) {
		p.finishRound()
	}
	switch {
	case len(c.samples) > 0 || now < c.dueTime:
		return NoRound
	case c.isSuspected:
		return StandbyRound
	case c.hasLoss || loss.Clients.areMostLossy():
		return OwnerRound
	default:
		c.faultCount = 0
		return NoRound
	}
}

// GetLossTime returns when the node last began to lose a suspicious share of all that it sends, or 0.
func (p *MediaPath) GetLossTime() eventloop.Time { return p.comparison.lossTime }

// GetStandbyIndex returns which of a room's standbyCount standbys the next OwnerRound uses.
// They take turns, since one may have the same fault.
func (p *MediaPath) GetStandbyIndex(standbyCount int) int {
	return p.comparison.clearCount % standbyCount
}

// StartRound takes the candidates of each room, and returns those whose paths the caller must have measured.
func (p *MediaPath) StartRound(rooms [][]PathTarget) []PathTarget {
	c, targets := &p.comparison, selectTargets(rooms)
	if len(targets) == 0 || !c.isSuspected && len(targets) < MinAffectedCount {
		c.faultCount = 0
		return nil
	}
	for _, target := range targets {
		sample := &pathSample{key: target.Key, identity: target.Identity, lostCount: -1}
		if !c.isSuspected {
			sample.otherKey, sample.otherLostCount = target.StandbyKey, -1
		}
		c.samples = append(c.samples, sample)
	}
	c.dueTime = p.loop.Now().Add(roundTimeout)
	return targets
}

// selectTargets returns up to maxMeasuredCount elements of rooms, one of each room in turn,
// so that a large room does not decide alone.
func selectTargets(rooms [][]PathTarget) (selected []PathTarget) {
	for index := range maxMeasuredCount {
		for _, room := range rooms {
			if index < len(room) && len(selected) < maxMeasuredCount {
				selected = append(selected, room[index])
			}
		}
	}
	return selected
}

// IsLossy reports whether the client is unreachable, or loses a suspicious share of its packets in either direction.
func IsLossy(replica *mediaplane.Replica) bool {
	return replica.Media.IsUnreachable || max(replica.Media.LossRate, replica.Media.UplinkLossRate) >= MinSuspiciousLoss
}

// ClientLosses counts the connected clients that have a replica, and those among them for which IsLossy holds.
type ClientLosses struct{ ClientCount, LossyCount int }

// AddClient counts a connected client, unless replica is nil.
func (l *ClientLosses) AddClient(replica *mediaplane.Replica) {
	if replica != nil {
		if l.ClientCount++; IsLossy(replica) {
			l.LossyCount++
		}
	}
}

func (l *ClientLosses) areMostLossy() bool {
	return l.LossyCount >= MinAffectedCount && 2*l.LossyCount >= l.ClientCount
}

func (p *MediaPath) finishRound() {
	c, now := &p.comparison, p.loop.Now()
	samples := slices.DeleteFunc(c.samples, (*pathSample).isPending)
	worseIdentities, worseRooms, worseCount, silentCount := map[string]bool{}, map[string]bool{}, 0, 0
	for _, sample := range samples {
		if sample.lostCount >= 2*sample.otherLostCount+minExcessLoss {
			worseIdentities[sample.identity], worseRooms[sample.key.Room.Name] = true, true
			worseCount++
		}
		if sample.lostCount == mediaplane.PathProbeCount {
			silentCount++
		}
	}
	c.samples, c.dueTime = nil, now.Add(roundInterval)
	isDecisive := c.hasLoss && 4*worseCount >= 3*len(samples) && len(worseIdentities) >= minDecisiveCount && len(worseRooms) >= minDecisiveRoomCount
	if len(worseIdentities) < MinAffectedCount || 2*worseCount <= len(samples) {
		c.faultCount, c.clearCount = 0, c.clearCount+1
		if 2*worseCount < len(samples) && p.HasFault() && p.fault.kind != wire.FaultSizeLimit && now.Sub(p.fault.startTime) >= minFaultDuration {
			p.endFault()
		}
	} else if c.faultCount++; c.faultCount < confirmationCount && !isDecisive {
		c.dueTime = now
	} else {
		p.reportFault(wire.FaultLoss, 2*silentCount > len(samples))
		p.fault.isWidespread = p.HasFault() && (p.fault.isWidespread || isDecisive)
	}
}

// HandleMeasurement takes a result of this node or of a standby.
func (p *MediaPath) HandleMeasurement(result mediaplane.PathMeasured) {
	for _, sample := range p.comparison.samples {
		switch result.Key {
		case sample.key:
			sample.lostCount = result.LostCount
		case sample.otherKey:
			sample.otherLostCount = result.LostCount
		}
	}
}
