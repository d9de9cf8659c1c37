package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A mute-all is one change of the room's roster.RoomMutes, which each node applies to its records. Further changes only
// tell the clients whose sources are on. They depend on the stored state alone, so any owner can complete them.

// GetMutes returns the committed or replicated mutes, which every member's state includes.
func (r *Room) GetMutes() roster.RoomMutes { return r.mutes }

// muteAll stages the command of request, unless isRepetition, and awaits its enforcement.
func (r *Room) muteAll(request *wire.AdminRequest, isRepetition bool, reply func(wire.AdminReply)) {
	staged, senderID := r.writer.Staged, request.Command.SenderID
	if !isRepetition {
		if request.WasEmpty || staged.GetMemberCount() == 0 {
			r.enforceAbsence(request, reply)
			return
		}
		mutes := staged.GetMutes().AddMute(request.Sources, staged.GetVersion()+1, senderID)
		r.writer.StageMutes(mutes, *selectMuteCarrier(staged.ListRecords(), mutes))
	}
	r.stageMutedSources(func() {
		r.enforceForAll(func(record *roster.Record) bool { return record.ID != senderID }, reply)
	})
}

// selectMuteCarrier prefers a member that needs a change anyway, and then one whose change every client receives.
func selectMuteCarrier(records []*roster.Record, mutes roster.RoomMutes) *roster.Record {
	for _, isSuitable := range []func(*roster.Record) bool{
		func(record *roster.Record) bool { return mutes.ApplyTo(*record).Publishing != record.Publishing },
		func(record *roster.Record) bool { return !record.IsAudience && record.Rights.HasAny() },
	} {
		if index := slices.IndexFunc(records, isSuitable); index >= 0 {
			return records[index]
		}
	}
	return records[0]
}

// stageMutedSources turns off each source that a staged record shows as on despite the staged mutes.
// It then calls done, unless the room has closed.
func (r *Room) stageMutedSources(done func()) {
	staged := r.writer.Staged
	eventloop.VisitInSteps(r.loop, staged.ListRecords(), func(target *roster.Record) {
		if record := staged.GetMember(target.ID); !r.isClosed && record != nil {
			if muted := staged.GetMutes().ApplyTo(*record); muted.Publishing != record.Publishing {
				r.writer.StageUpdate(muted)
			}
		}
	}, func() {
		if !r.isClosed {
			done()
		}
	})
}

// completeMutes follows a claim, since the previous owner may have committed only a part of a mute-all.
func (r *Room) completeMutes() {
	if !r.isFollower() && r.mutes != (roster.RoomMutes{}) {
		r.stageMutedSources(func() {})
	}
}

// SetMutes applies mutes to every member. The standbys get them with the room's version, and not in each member's state.
func (r *Room) SetMutes(mutes roster.RoomMutes) {
	if mutes == r.mutes {
		return
	}
	r.mutes = mutes
	for m := range r.members.IterateValues() {
		wasSending := m.state.GetEffectiveRecord().Publishing != protocol.Publishing{}
		previous := m.state.Record.MuteVersions
		m.state.Record = mutes.ApplyTo(m.state.Record)
		if m.state.Record.MuteVersions != previous && (wasSending || !m.isLocal()) {
			m.media.Update()
		}
	}
}
