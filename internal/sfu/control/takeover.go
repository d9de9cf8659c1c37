package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

const (
	// recoveryPeriod is how long the work of a takeover may last. Optional moves wait for that long.
	recoveryPeriod = 3 * time.Second
	// unreliablePeriod is how long a node that was taken over alive gets new work last. It is now the
	// emptiest node, and would attract rooms and standby duty. A longer period idles a node after one pause.
	unreliablePeriod = 2 * time.Minute
	// serialJump passes the serials that a superseded owner may still issue.
	serialJump = 1 << 20
)

// promote makes this node the owner. Media and signalling continue at once;
// only roster writes wait for the claim in the store.
func (s *standbyRoom) promote(isPlanned bool) {
	n, now := s.node, s.node.loop.Now()
	s.unregister()
	r := n.addRoom(s.key)
	r.expectedCount = s.Latest.ReservedCount
	r.EndedCalls = s.EndedCalls
	r.InheritReplica(s.Latest.RosterVersion, s.Latest.LastSerial+serialJump, s.Members.ListValues(), s.Data)
	if s.Latest.OtherStandby != nil && !s.Latest.IsSecond() {
		r.standbys.AdoptStandby(*s.Latest.OtherStandby)
	}
	r.takeoverTime, r.isFromDrain = now, isPlanned && s.Latest.IsDraining
	r.wasMovedForLoss = isPlanned && s.watch.peer.Load.HasSharedLoss
	if s.watch.peer.Load.HasSharedLoss {
		r.proof.inheritedLossEndTime = now.Add(inheritedLossPeriod)
	}
	var failureTime eventloop.Time
	if !isPlanned {
		n.takeoverTime, failureTime = now, max(s.watch.peer.AnsweredTime, s.UpdateTime)
	}
	notice := protocol.Takeover{Epoch: uint32(s.key.Epoch), IsDrain: r.isFromDrain, IsPlanned: isPlanned}
	for _, m := range r.members.ListValues() {
		m.Quality.HandleTakeover(failureTime)
		replica := m.State.Session.Replica
		m.wasOfflineAtTakeover = replica != nil && replica.Media.IsOffline
		m.media.InheritSession(s.Latest.Owner.Epoch, notice)
	}
	if r.spread != nil {
		r.spread.mergeStates(s.Sections)
		r.spread.flushChanges()
	}
	r.sendCommand(mediaplane.PromoteRoom{Room: s.key})
	r.resetSpeakers()
	r.updateCounts()
	r.standbys.SendChanges()
	r.announceOwnership()
	r.sendLocation(s.owner.Address)
	if s.Latest.IsSecond() {
		r.sendLocation(s.Latest.OtherStandby.Address)
	}
	r.claimHeader()
	n.loop.RunAfter(session.TakeoverRestartDelay, func() {
		if !r.isClosed {
			r.addStandbysToSessions()
		}
	})
	n.takeovers.addTakeover(Takeover{
		Time: n.loop.GetWallTime(), Room: r.name, Epoch: s.key.Epoch,
		PreviousOwner: s.owner.Address, IsPlanned: isPlanned,
	})
	r.logger.Info("room taken over", "previousOwner", s.owner.Address, "planned", isPlanned, "members", r.members.GetCount())
}

// claimHeader commits a takeover, and repeats until the store answers. It yields
// only to a higher epoch. Even a grant that was revoked meanwhile wins over the
// old owner, because the clients have moved and never move to a lower epoch.
func (r *ownedRoom) claimHeader() {
	n, grant := r.node, r.node.newGrant(r.key.Epoch)
	retry := func(err error) {
		r.logger.Debug("claim failed", "error", err)
		n.loop.RunAfter(roster.RetryInterval, r.claimHeader)
	}
	if r.isClosed {
		return
	}
	var inherited roster.Header
	if copied := n.archive.GetCopy(r.key.Name); copied != nil {
		inherited = copied.Header
	}
	roster.ReadHeader(n.store, r.key.Name, func(header roster.Header, err error) {
		switch {
		case r.isClosed:
		case err != nil:
			retry(err)
		case inherited.IsLostFrom(header, n.loop.Now()):
			r.reportLoss()
			retry(restoration.ErrPending)
		case header.Owner != grant && (header.Owner.Epoch >= grant.Epoch || header.LastEpoch < grant.Epoch && !r.isAdopted):
			r.yieldOwnership(header.Owner)
		default:
			roster.Claim(n.loop, n.store, header, grant, func(writer *roster.Writer, err error) {
				if err != nil {
					retry(err)
				} else if !r.isClosed {
					r.installWriter(header, writer)
				}
			})
		}
	})
}

func (n *Node) hasRecentTakeover() bool { return n.loop.Now().Sub(n.takeoverTime) < recoveryPeriod }
