package move

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// Every move and every replacement of a standby that no fault or drain forces passes Room.requestChange.
// Each costs the room's clients ICE restarts, and the store writes, just when a node may be short of both.

// reason is why a room should change.
type reason uint8

// The reasons for a move, and then those for a replacement of a standby.
const (
	// reasonRefusal means that the node has refused the room a member, and reasonLastResort that only an
	// unreliable peer has the capacity.
	reasonRefusal reason = iota
	reasonLastResort
	// reasonOverload means that takeovers, recoveries or drains have left the node over its capacity.
	reasonOverload
	// reasonMembersRegion means that another region is nearer to the members.
	reasonMembersRegion
	// reasonExcess means that the node's rooms have outgrown the guess that placed them.
	reasonExcess
	// reasonSaturatedWorker means that the room's worker sheds video, although the node has capacity.
	reasonSaturatedWorker
	// reasonBrokenPath means that a standby reaches a section of the room that this node does not.
	reasonBrokenPath
	reasonCutOffStandby
	reasonStandbyRegion
	reasonStandbyDefect
	reasonStandbyBalance
	reasonCount
)

var standbyReasons = [...]reason{
	replication.ReasonCutOff: reasonCutOffStandby, replication.ReasonRegion: reasonStandbyRegion,
	replication.ReasonDefect: reasonStandbyDefect, replication.ReasonBalance: reasonStandbyBalance,
}

func (r reason) isMove() bool { return r < reasonCutOffStandby }

// changeRule is what a reason must satisfy.
type changeRule struct {
	// holdTime is how long the reason must have held without interruption.
	holdTime time.Duration
	// cooldown is the least time since the room's latest change of the same kind, a move or a replacement.
	// It doubles with each further one, up to maxCooldown.
	cooldown time.Duration
	// relievesNode means that the change lowers this node's load, and so does not wait for its backlog to end.
	relievesNode bool
	// addsProtection means that the room lacks a standby that it should have, so that a slow store does not delay it.
	addsProtection bool
	// isRepair means that the room lacks media until the change, which then waits for no other work of the node.
	isRepair bool
}

var changeRules = [reasonCount]changeRule{
	reasonRefusal:         {cooldown: 5 * time.Second, relievesNode: true},
	reasonLastResort:      {holdTime: 5 * time.Second, cooldown: detector.MoveCooldown, relievesNode: true},
	reasonOverload:        {holdTime: 5 * time.Second, cooldown: detector.MoveCooldown, relievesNode: true},
	reasonMembersRegion:   {holdTime: 2 * time.Second, cooldown: 10 * time.Second},
	reasonExcess:          {holdTime: 5 * time.Second, cooldown: maxCooldown},
	reasonSaturatedWorker: {holdTime: 5 * time.Second, cooldown: maxCooldown},
	reasonBrokenPath:      {holdTime: 500 * time.Millisecond, cooldown: 2 * time.Second, relievesNode: true, isRepair: true},
	reasonCutOffStandby:   {holdTime: time.Second, cooldown: 10 * time.Second, addsProtection: true},
	reasonStandbyRegion:   {holdTime: time.Second, cooldown: 5 * time.Second, addsProtection: true},
	reasonStandbyDefect:   {holdTime: 2 * time.Second, cooldown: maxCooldown},
	reasonStandbyBalance:  {holdTime: 3 * time.Second, cooldown: maxCooldown},
}

const (
	maxCooldown = 5 * time.Minute
	// attemptCooldown follows a move that has not completed, and doubles likewise.
	attemptCooldown = 5 * time.Second
	// maxRequestGap between two requests is an interruption of their reason. A refused join repeats within maxRefusalGap.
	maxRequestGap, maxRefusalGap = 500 * time.Millisecond, 5 * time.Second
	// A node changes the rooms of budgetShare of its participants a second, and of at least minBudgetRate.
	// A higher rate ends a rebalancing sooner, and leaves more rooms with one standby at a time.
	budgetShare, minBudgetRate = 0.04, 15
	// overloadRateFactor lets a node that has recovered ten times its capacity return to that in about 15 s.
	overloadRateFactor = 4
	// budgetBurst is the time for which the budget accumulates.
	budgetBurst = 2 * time.Second
)

// changeHistory counts a room's recent changes of one kind.
type changeHistory struct {
	count int
	time  eventloop.Time
}

// getCount forgets the changes once the room has had none for twice the longest cooldown.
func (h changeHistory) getCount(now eventloop.Time) int {
	if now.Sub(h.time) > 2*maxCooldown {
		return 0
	}
	return h.count
}

func (h changeHistory) isCoolingDown(now eventloop.Time, cooldown time.Duration) bool {
	const maxDoublingCount = 8
	count := h.getCount(now)
	return count > 0 && now.Sub(h.time) < min(cooldown<<min(count-1, maxDoublingCount), maxCooldown)
}

// requestPeriod is an uninterrupted series of requests for one reason.
type requestPeriod struct{ startTime, latestTime eventloop.Time }

// changeState is a room's part in the decision.
type changeState struct {
	periods [reasonCount]requestPeriod
	// moves ends with the room's arrival, and attempts holds the moves that this node has started since.
	moves, attempts, replacements changeHistory
}

// requestChange calls start if the room may change for cause now. The caller repeats it while cause holds.
func (r *Room) requestChange(cause reason, start func() bool) (hasStarted bool) {
	p, now, rule := r.planner, r.planner.Loop.Now(), changeRules[cause]
	period, maxGap := &r.changes.periods[cause], maxRequestGap
	if cause == reasonLastResort {
		maxGap = maxRefusalGap
	}
	if now.Sub(period.latestTime) > maxGap {
		period.startTime = now
	}
	period.latestTime = now
	if !rule.relievesNode && !rule.addsProtection {
		period.startTime = max(period.startTime, p.disturbanceTime)
	}
	history := &r.changes.replacements
	isCoolingDown := history.isCoolingDown(now, rule.cooldown)
	if cause.isMove() {
		history = &r.changes.attempts
		isCoolingDown = history.isCoolingDown(now, attemptCooldown) || r.changes.moves.isCoolingDown(now, rule.cooldown)
	}
	if now.Sub(period.startTime) < rule.holdTime || isCoolingDown || !p.canAfford(cause) {
		return false
	}
	// A detached client would lose a standby that it knows, and not learn of the new one.
	if !rule.addsProtection && !rule.isRepair && r.Media.HasDetachedClient() || !start() {
		return false
	}
	*history, *period = changeHistory{history.getCount(now) + 1, now}, requestPeriod{}
	rate := max(budgetShare*float64(p.GetOccupancy().ParticipantCount), minBudgetRate)
	if cause == reasonOverload || rule.isRepair {
		rate *= overloadRateFactor
	}
	cost := time.Duration(float64(max(1, r.GetState().ParticipantCount)) / rate * float64(time.Second))
	p.budgetTime = max(p.budgetTime, now.Add(-budgetBurst)).Add(cost)
	return true
}

// canAfford reports whether the node has the budget for a change, and no other work that must come first.
func (p *Planner) canAfford(cause reason) bool {
	dueTime := p.budgetTime
	if changeRules[cause].relievesNode {
		// Such a change may borrow, so that the others cannot starve it.
		dueTime = dueTime.Add(-budgetBurst / 2)
	}
	switch {
	case dueTime > p.Loop.Now() || p.Store.IsFailing():
		return false
	case cause == reasonRefusal || changeRules[cause].isRepair:
		return true
	default:
		return !p.HasRecentTakeover() && (changeRules[cause].relievesNode || !p.isBusy)
	}
}

// observeNode precedes the requests of one Advance.
func (p *Planner) observeNode() {
	p.isBusy = p.IsRecovering()
	if p.HasRecentTakeover() || p.Store.IsFailing() || p.Store.IsUnstable() || p.Monitor.IsStalling() {
		p.disturbanceTime = p.Loop.Now()
	}
}

// InheritMoves continues the cooldown of a room that its previous owner has just handed over, after moveCount moves.
func (r *Room) InheritMoves(moveCount int) {
	r.changes.moves = changeHistory{moveCount, r.planner.Loop.Now()}
}

// HandleRegistryChange ends the cooldowns of the replacements. They were chosen among nodes that have since changed.
func (p *Planner) HandleRegistryChange() {
	for r := range p.rooms.IterateValues() {
		r.changes.replacements = changeHistory{}
	}
}

// replaceStandbys requests the changes of the standbys that are worth it.
func (p *Planner) replaceStandbys() {
	load := p.GetLoad()
	// Loads that are about to double cannot be compared.
	isSurging := load.GrowthCount > load.ParticipantCount
	successors := p.Peers.FindSuccessors(load.ReservedCount)
	for r := range p.rooms.IterateValues() {
		if r.isRelocating() {
			continue
		}
		change := successors.FindChange(r.Standbys)
		if change.Reason == replication.ReasonNone || change.Reason == replication.ReasonBalance && isSurging {
			continue
		}
		if r.requestChange(standbyReasons[change.Reason], change.Start) {
			successors = p.Peers.FindSuccessors(load.ReservedCount)
		}
	}
}
