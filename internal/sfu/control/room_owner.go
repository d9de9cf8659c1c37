package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

// roomOwner implements room.Owner.
type roomOwner struct{ room *ownedRoom }

func (o roomOwner) SendEnvelope(address string, envelope *wire.Envelope) {
	o.room.node.send(address, envelope)
}

func (o roomOwner) GetRunningTime() eventloop.Time { return o.room.node.monitor.GetRunningTime() }

func (o roomOwner) IsMoving() bool { return o.room.move != nil }

func (o roomOwner) AdmitJoin(canSpread bool) (section int, refusal *protocol.Error) {
	r := o.room
	if canSpread {
		section = r.chooseSection()
	}
	if section == 0 {
		refusal = r.checkCapacity()
	}
	if refusal != nil {
		r.node.refusalCount++
		r.moveIfOutgrown()
	}
	return section, refusal
}

// checkCapacity returns nil if the node has capacity for one more member of this section.
func (r *ownedRoom) checkCapacity() *protocol.Error {
	n, resources := r.node, r.node.workers.GetResources()
	if r.participantCount < r.reservedCount && n.participantCount < resources.MaxParticipants {
		return nil
	}
	return resources.GetMemberCapacity().Admit(n.getLoad(), 1)
}

func (o roomOwner) HandleStagedJoin() {
	o.room.updateCounts()
	o.room.checkStandbys()
}

func (o roomOwner) HandleCommit() { o.room.updateCounts() }

func (o roomOwner) HandleUnreplicatedMember(id protocol.MemberID) {
	o.room.proof.unknownSender, o.room.proof.rosterTerm.Start = id, o.room.node.loop.Now()
}

func (o roomOwner) OpenMedia(added *room.Member) room.Media {
	r, n := o.room, o.room.node
	if record := &added.State.Record; record.Section != r.Section {
		remote := &remoteMember{Member: added, room: r}
		r.remoteMembers.Put(record.ID, remote)
		remote.ApplyState()
		return remote
	}
	m := &member{Member: added, room: r}
	m.media = session.NewNegotiator(session.Config{
		Loop: n.loop, Random: n.config.Random, Logger: r.logger, Room: r.key,
		Candidates: n.self.Candidates, Fingerprint: n.config.Fingerprint, Restarts: n.restarts,
		IsMediaSilent: n.isMediaSilent,
	}, sessionHost{m}, &m.State)
	r.members.Put(m.State.Record.ID, m)
	return m
}

func (o roomOwner) ReplicateMember(id protocol.MemberID) { o.room.standbys.MarkChanged(id, true) }

func (o roomOwner) ReplicateData(message protocol.Data) { o.room.standbys.AppendData(message) }

func (o roomOwner) RunWhenDurable(callback func()) { o.room.standbys.RunWhenDurable(callback) }

func (o roomOwner) RunAfterRemoval(callback func()) { o.room.runAfterRemoval(callback) }
