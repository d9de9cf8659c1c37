package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/prefetch"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
)

const (
	// A takeover was needless if the old owner answers within needlessTakeoverWindow. The
	// room then uses the longer takeover timeout for dampedPeriod.
	needlessTakeoverWindow = time.Second
	dampedPeriod           = 30 * time.Second
)

// isCheckable reports whether the member has answered an offer that lists this node, and is expected to answer its checks.
func (s *standbyRoom) isCheckable(state *wire.MemberState) bool {
	return !state.HasQuit() && s.replica.IsOffered(state) && (state.Session.ICE.RemoteUsername != "" || s.replica.CanReach(state.Record.ID))
}

// promote makes this node the owner. Media and signalling continue at once;
// only roster writes wait for the claim in the store.
func (s *standbyRoom) promote(isPlanned bool) *ownedRoom {
	n, now, status := s.node, s.node.loop.Now(), s.replica.GetStatus()
	s.unregister()
	r := n.addRoom(s.key)
	// The retention continues from the latest replication. Time without an owner does not count.
	status.Data.Clock += min(now.Sub(status.ReceiveTime), roomTickInterval)
	r.roster.Inherit(status.RosterVersion, status.Data)
	r.expectedCount = status.ReservedCount
	r.roster.SetMutes(status.Mutes)
	if status.HintLifetime > 0 {
		r.isHinted, r.growthEndTime = true, status.ReceiveTime.Add(status.HintLifetime)
	}
	if status.OtherStandby != nil && !status.IsSecond {
		r.standbys.Adopt(*status.OtherStandby)
	}
	r.takeover.Time, r.takeover.IsDrain = now, isPlanned && status.IsDraining
	if !isPlanned {
		r.takeover.PreviousOwner, r.takeover.FailureTime = s.owner.Address, s.watch.peer.AnsweredTime
		n.bursts.RecordTakeover(now, s.replica.CountLocalMembers())
	}
	r.media.Inherit(r.takeover, status.LastSerial)
	states := s.replica.ListMembers()
	for index, state := range states {
		prefetchStates(states[index:])
		r.roster.InheritMember(state, r.takeover.FailureTime)
		if m := r.media.GetMember(state.Record.ID); m != nil {
			m.Inherit(s.owner.Epoch)
		}
	}
	r.sections.Inherit(status.Sections)
	r.sections.RunTick()
	n.handleSurge()
	r.sendCommand(mediaplane.PromoteRoom{Room: s.key, HasPreviousOwnerExited: s.watch.peer.HasExited()})
	r.media.UpdateBeaconProof()
	r.media.ReportAwaitedSenders()
	r.updateCounts()
	r.standbys.SendChanges()
	r.announceOwnership()
	r.sendLocation(s.owner.Address)
	if status.IsSecond {
		r.sendLocation(status.OtherStandby.Address)
	}
	if len(states) == 0 && r.hub != nil && !r.sections.IsNeeded() {
		n.idleClaims.addRoom(r)
	} else {
		r.claimHeader()
	}
	n.loop.RunAfter(session.SettleDelay, func() {
		if !r.isClosed {
			r.media.AddStandbysToSessions()
		}
	})
	n.takeovers.addTakeover(Takeover{Time: n.loop.GetWallTime(), Room: s.key.Name, Epoch: s.key.Epoch, PreviousOwner: s.owner.Address, IsPlanned: isPlanned})
	r.logger.Info("room taken over", "previousOwner", s.owner.Address, "planned", isPlanned, "members", r.media.GetMemberCount())
	return r
}

// prefetchStates prefetches for later members than the first, whose states a standby has not read for a second.
func prefetchStates(states []*wire.MemberState) {
	const stageDistance = 4
	if len(states) > 2*stageDistance {
		prefetch.Object(states[2*stageDistance])
		prefetch.Object(states[stageDistance].Session.Replica)
		prefetch.Slice(states[stageDistance].Session.StandbyEpochs)
	}
}

// claimHeader commits a takeover, and repeats until the store answers. A grant that the header
// has dropped never claims, so the header names every node that can become the room's writer.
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
		case inherited.IsLostFrom(header):
			r.reportLoss()
			retry(generation.ErrPending)
		case !header.HasHolder(grant):
			r.handleOwnDrop(header.Owner)
		default:
			n.store.ContinueHistory(header, func(history roster.History, err error) {
				if header.SetHistory(history); err != nil {
					retry(err)
				} else if !r.isClosed {
					roster.Claim(n.loop, n.store, header, grant, func(writer *roster.Writer, err error) {
						if err != nil {
							retry(err)
						} else if !r.isClosed {
							r.logger.Info("takeover claim committed")
							writer.HandleHolderAck(inherited.Owner, inherited.Version)
							r.roster.ReconcileMembers(writer, func() { r.installWriter(header, writer) })
						}
					})
				}
			})
		}
	})
}

// handlePeerReply acts on a reported media silence, and damps the rooms that
// were just taken from a peer that turns out to be healthy.
func (n *Node) handlePeerReply(address string, load wire.Load) {
	if load.IsMediaSilent {
		if watch := n.ownerWatches.Get(address); watch != nil {
			watch.checkOwner()
		}
		return
	}
	now := n.loop.Now()
	if now.Sub(n.bursts.GetTakeoverTime()) > needlessTakeoverWindow {
		return
	}
	for _, r := range n.rooms.ListValues() {
		if r.takeover.PreviousOwner == address && now.Sub(r.takeover.Time) <= needlessTakeoverWindow {
			r.dampedUntil = now.Add(dampedPeriod)
		}
	}
}
