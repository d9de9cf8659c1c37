package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/session"
)

func (n *Node) comparePaths() {
	usage := n.workers.GetUsage()
	switch n.mediaPath.AdvanceComparison(detector.LossObservation{
		IsOverloaded: n.mayLoseMediaToLoad(), ReportedCount: usage.ReportedCount, LostCount: usage.LostCount, Clients: n.sumClientLosses(),
	}) {
	case detector.OwnerRound:
		for _, target := range n.mediaPath.StartRound(n.listOwnedPaths()) {
			n.workers.SendCommand(mediaplane.MeasurePath{Key: target.Key})
			link := n.getStandbyLink(target.StandbyKey.Room.Name, target.StandbyKey.Room.Epoch)
			n.send(link.Address, &wire.Envelope{PathRequest: &mediaplane.MeasurePath{Key: target.StandbyKey}})
		}
	case detector.StandbyRound:
		for _, target := range n.mediaPath.StartRound(n.listStandbyPaths()) {
			n.workers.SendCommand(mediaplane.MeasurePath{Key: target.Key})
		}
	}
}

func (n *Node) mayLoseMediaToLoad() bool {
	return n.monitor.IsStalling() || n.isSaturated() || n.workers.IsOverloaded() ||
		n.workers.GetUsage().CPUDemand > detector.MaxComparedDemand
}

func (n *Node) sumClientLosses() (sum detector.ClientLosses) {
	for r := range n.rooms.IterateValues() {
		sum.ClientCount += r.clientLosses.ClientCount
		sum.LossyCount += r.clientLosses.LossyCount
	}
	return sum
}

func (n *Node) listOwnedPaths() (rooms [][]detector.PathTarget) {
	for r := range n.rooms.IterateValues() {
		links := slices.DeleteFunc(slices.Clone(r.standbys.ListLinks()), func(link *replication.Link) bool { return !link.IsLive() || link.Peer.Load.HasMediaFault })
		if len(links) == 0 || r.media.HasJustMoved() {
			continue
		}
		link := links[n.mediaPath.GetStandbyIndex(len(links))]
		var targets []detector.PathTarget
		for state := range r.media.IterateConnected() {
			if link.CanReach(state) {
				standbyKey := session.NewKey(mediaplane.RoomKey{Name: r.key.Name, Epoch: link.Epoch}, state)
				targets = append(targets, detector.PathTarget{Key: session.NewKey(r.key, state), StandbyKey: standbyKey, Identity: state.Record.Identity})
			}
		}
		rooms = append(rooms, targets)
	}
	return rooms
}

func (n *Node) listStandbyPaths() (rooms [][]detector.PathTarget) {
	for s := range n.standbyRooms.IterateValues() {
		// An owner that has lost the room still answers heartbeats, but no longer replicates.
		replicaAge := n.loop.Now().Sub(s.replica.GetStatus().ReceiveTime)
		if s.watch.peer.IsDown(detector.StandbyTimeout) || replicaAge > detector.ReplicationInterval+detector.StandbyTimeout {
			// Its replica says nothing of the owner's present loss, and the clients may be beyond the same partition.
			continue
		}
		var targets []detector.PathTarget
		// A stateful firewall admits the earlier members.
		for _, state := range slices.Backward(s.replica.ListMembers()) {
			if replica := state.Session.Replica; replica != nil && s.isCheckable(state) && !detector.IsLossy(replica) {
				targets = append(targets, detector.PathTarget{Key: session.NewKey(s.key, state), Identity: state.Record.Identity})
			}
		}
		rooms = append(rooms, targets)
	}
	return rooms
}

// handlePathMeasured takes a worker's result, which a standby also passes to the owner.
func (n *Node) handlePathMeasured(result mediaplane.PathMeasured) {
	n.mediaPath.HandleMeasurement(result)
	if s := n.getStandbyRoom(result.Key.Room); s != nil {
		n.send(s.owner.Address, &wire.Envelope{PathReport: &result})
	}
}

func (n *Node) handlePathRequest(request mediaplane.MeasurePath) {
	if s := n.getStandbyRoom(request.Key.Room); s != nil {
		s.sendCommand(request)
	}
}
