package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

const (
	// comparedMemberCount is about how many clients a comparison checks. More give a verdict sooner, and cost traffic.
	comparedMemberCount = 64
	// minProtectedShare keeps out the rooms in which the owner and the standby would check different clients.
	minProtectedShare = 0.9
	// maxRejoinDelay is how long after its deadline a rejoin request may arrive.
	maxRejoinDelay = time.Second
	// lossMoveInterval is the least time between two moves of a room for loss. A shorter one
	// moves a venue's room more often, and a longer one can keep a room on a second faulty node.
	lossMoveInterval = 20 * time.Second
	// pathRequestLifetime is how long a standby measures after a wire.PathRequest.
	pathRequestLifetime = time.Second
)

// comparePaths runs one round of the comparison with the standbys, if one is running.
func (n *Node) comparePaths() {
	now, clientCount := n.loop.Now(), n.measureOwnPaths()
	if n.sharedLoss.IsRecent(now) && n.comparison.SuggestsTrialMove(now, n.participantCount) {
		n.unreliableUntil = now.Add(unreliablePeriod)
		n.evacuateRooms()
	}
	if n.sharedLoss.IsRecent(now.Add(-maxRejoinDelay)) && n.comparison.AreStandbysSpared(now) {
		n.moveRejoiningRooms()
	}
	isFaulty := n.comparison.AdvanceComparison(now, clientCount)
	if isFaulty {
		ownShare, standbyShare := n.comparison.GetLateShares()
		n.logger.Warn("more checks of clients are lost or late here than at the standbys",
			"share", ownShare, "standbyShare", standbyShare)
		n.quarantine.ReportFault(now, wire.CausePacketLoss)
	}
}

// moveRejoiningRooms moves the rooms in which the shared loss has caused a rejoin, which this node may never satisfy.
func (n *Node) moveRejoiningRooms() {
	for _, r := range n.rooms.ListValues() {
		if r.rejoinTime > n.sharedLoss.GetStartTime() && !r.hasJustMovedForLoss() {
			n.unreliableUntil = n.loop.Now().Add(unreliablePeriod)
			r.moveToBetterOwner()
		}
	}
}

// hasJustMovedForLoss reports whether a loss would have followed the room here, and so be its clients' own.
func (r *ownedRoom) hasJustMovedForLoss() bool {
	return r.wasMovedForLoss && r.node.loop.Now().Sub(r.takeoverTime) < lossMoveInterval
}

// measureOwnPaths starts the next round on this node and its standbys, and returns the number of clients in it.
func (n *Node) measureOwnPaths() (memberCount int) {
	if !n.comparison.IsRunning() {
		return 0
	}
	for _, r := range n.rooms.ListValues() {
		if link := r.standbys.FindLink(r.isComparable); link != nil && memberCount < comparedMemberCount {
			memberCount += r.countConnected()
			r.sendCommand(mediaplane.MeasurePaths{Room: r.key})
			n.send(link.Address, &wire.Envelope{PathRequest: &wire.PathRequest{Room: r.key.Name, StandbyEpoch: link.Epoch}})
		}
	}
	return memberCount
}

func (r *ownedRoom) countConnected() (connectedCount int) {
	for _, m := range r.members.ListValues() {
		if m.media.IsPathAlive() {
			connectedCount++
		}
	}
	return connectedCount
}

func (r *ownedRoom) isComparable(link *replication.Link) bool {
	connectedCount, protectedCount := r.countConnected(), 0
	for _, m := range r.members.ListValues() {
		if link.CanReach(&m.State) {
			protectedCount++
		}
	}
	return !r.hasJustMovedForLoss() && !link.Peer.IsClosed && protectedCount > 0 &&
		float64(protectedCount) >= minProtectedShare*float64(connectedCount)
}

func (n *Node) handlePathRequest(request *wire.PathRequest) {
	s, now := n.getStandbyRoom(mediaplane.RoomKey{Name: request.Room, Epoch: request.StandbyEpoch}), n.loop.Now()
	if s == nil {
		return
	}
	if now >= s.measurementEndTime {
		s.sendCommand(mediaplane.MeasurePaths{Room: s.key})
	}
	s.measurementEndTime = now.Add(pathRequestLifetime)
}

// measureRequestedPaths runs one round for the owners that compare their paths with this node's.
func (n *Node) measureRequestedPaths() {
	for _, s := range n.standbyRooms.ListValues() {
		if n.loop.Now() < s.measurementEndTime {
			s.sendCommand(mediaplane.MeasurePaths{Room: s.key})
		}
	}
}

func (n *Node) handleMeasuredPaths(event mediaplane.PathsMeasured) {
	name, checks := event.Room.Name, wire.CheckCounts(event.Checks)
	if s := n.getStandbyRoom(event.Room); s != nil {
		n.send(s.owner.Address, &wire.Envelope{PathReport: &wire.PathReport{Room: name, Checks: checks}})
	} else {
		n.comparison.HandleOwnChecks(n.loop.Now(), name, checks)
	}
}
