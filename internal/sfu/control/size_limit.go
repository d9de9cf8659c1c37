package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/protocol"
)

// roomSizeLimit is a room's part in the suspicion that the node's paths carry no large packets.
type roomSizeLimit struct {
	evidence detector.RoomSizeLimit
	// termStart is the start of the latest suspicion that concerned the room, which starts a term.
	termStart eventloop.Time
}

func (n *Node) checkSizeLimits() {
	for direction := range forwarder.DirectionCount {
		var survey detector.SizeSurvey
		var affectedRooms []*ownedRoom
		largePacketTime := n.workers.GetLargePacketTime(direction)
		if n.mediaPath.NeedsSizeSurvey(largePacketTime) && !n.mayLoseMediaToLoad() {
			var clients []detector.SizeClient
			for r := range n.rooms.IterateValues() {
				clients = r.appendSizeClients(clients[:0], direction)
				if survey.AddRoom(n.loop.Now(), &r.sizeLimit.evidence, r.hasJustMoved(), clients) {
					affectedRooms = append(affectedRooms, r)
				}
			}
		}
		if verdict, isSuspected := n.mediaPath.AdvanceSizeSuspicion(direction, largePacketTime, &survey); isSuspected {
			for _, r := range affectedRooms {
				r.applySizeVerdict(verdict)
			}
		}
	}
}

func (r *ownedRoom) applySizeVerdict(verdict detector.SizeVerdict) {
	r.sizeLimit.termStart = verdict.StartTime
	if link := r.findHealthyTarget(); link != nil && verdict.ShouldMoveTo(link.Peer.Load) {
		r.logger.Warn("large packets of the room's clients are lost, and small ones are not; moving it")
		r.move = &move{startTime: r.node.loop.Now()}
		r.advanceMove()
	}
}

func (r *ownedRoom) appendSizeClients(clients []detector.SizeClient, direction forwarder.Direction) []detector.SizeClient {
	for m := range r.members.IterateValues() {
		if !m.isConnected() {
			continue
		}
		var loss forwarder.SizeLoss
		if replica := m.state.Session.Replica; replica != nil {
			loss = replica.Media.SizeLosses[direction]
		}
		clients = append(clients, detector.SizeClient{
			Identity: m.state.Record.Identity, Address: m.getSession().GetClientAddress(),
			IsLimited: loss.IsSizeLimited || m.hasStalledHandshakes(), HasWorkingVideo: !loss.IsBlocked && m.hasVideo(direction),
		})
	}
	return clients
}

func (m *member) hasVideo(direction forwarder.Direction) bool {
	switch replica := m.state.Session.Replica; {
	case replica == nil:
		return false
	case direction == forwarder.DirectionUplink:
		return m.state.Record.Publishing.Camera && !replica.Media.IsCameraSilent
	default:
		return slices.ContainsFunc(replica.Media.Tiles, func(tile protocol.TileState) bool { return tile.Paused == "" })
	}
}

// hasStalledHandshakes reports whether the handshakes of two sessions have stalled, since the first of which no handshake has completed on this node.
func (m *member) hasStalledHandshakes() bool {
	return m.stalledSessionTime > m.room.node.mediaPath.GetHandshakeTime() && m.getSession().IsHandshakeStalled()
}
