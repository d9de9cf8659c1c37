package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

func (n *Node) checkSizeLimits() {
	var clients []detector.SizeClient
	for direction := range forwarder.DirectionCount {
		var survey detector.SizeSurvey
		var affectedRooms []*ownedRoom
		largePacketTime := n.workers.GetLargePacketTime(direction)
		if n.mediaPath.NeedsSizeSurvey(largePacketTime) && !n.mayLoseMediaToLoad() && n.mayHaveSizeLimit(direction) {
			for r := range n.rooms.IterateValues() {
				clients = r.media.AppendSizeClients(slices.Grow(clients[:0], r.media.GetMemberCount()), direction)
				if survey.AddRoom(n.loop.Now(), &r.sizeLimit, r.media.HasJustMoved(), clients) {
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

// mayHaveSizeLimit saves the survey of every client on each tick of a node without video.
func (n *Node) mayHaveSizeLimit(direction forwarder.Direction) bool {
	for r := range n.rooms.IterateValues() {
		if r.media.MayHaveSizeLimit(direction) {
			return true
		}
	}
	return false
}

func (r *ownedRoom) applySizeVerdict(verdict detector.SizeVerdict) {
	r.media.HandleSizeSuspicion(verdict.StartTime)
	if link := r.findHealthyTarget(); link != nil && verdict.ShouldMoveTo(link.Peer.Load) &&
		r.mover.StartTrial(wire.Trial{Fault: wire.FaultSizeLimit, MemberIDs: r.media.ListAffected(wire.FaultSizeLimit)}) {
		r.logger.Warn("large packets of the room's clients are lost, and small ones are not; moving it")
	}
}
