package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/protocol"
)

// muteAll mutes the members that had joined at request.RosterVersion, except a command's sender.
func (r *Room) muteAll(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	staged := r.writer.Staged
	targets := slices.DeleteFunc(staged.ListRecords(), func(record *roster.Record) bool {
		return uint64(record.ID) > request.RosterVersion || record.ID == request.Command.SenderID
	})
	if request.WasEmpty {
		reply = replyAbsence(request, reply)
	}
	restriction := enforcement.Restriction{CoversEveryone: true, UsesMuteVersions: true}
	eventloop.VisitInSteps(r.loop, targets, func(target *roster.Record) {
		record := staged.GetMember(target.ID)
		if r.isClosed || record == nil {
			return
		}
		if r.needsMute(record, request) {
			muted := record.ApplyMute(request.Sources, staged.GetVersion()+1)
			r.writer.StageCommand(request.Command, func() { r.writer.StageUpdate(muted) })
		}
		// A source that is off because of an earlier mute may still be on in an outdated replica.
		mutedSources := staged.GetMember(target.ID).MuteVersions.GetLaterSources(protocol.SourceVersions{})
		if request.Sources.Subtract(mutedSources) != request.Sources {
			restriction.MemberIDs = append(restriction.MemberIDs, target.ID)
		}
	}, func() {
		if !r.isClosed {
			restriction.Version = staged.GetVersion()
			r.enforceRestriction(restriction, reply)
		}
	})
}

// needsMute reports whether the member has a source of request on, and no mute of it since request.RosterVersion.
// Sources that are off cost no change, so the log grows only as fast as members turn theirs on.
func (r *Room) needsMute(record *roster.Record, request *wire.AdminRequest) bool {
	publishing := record.Publishing
	if m := r.members.Get(record.ID); m != nil {
		// Media follows an update that has yet to be staged.
		publishing = publishing.Union(record.ApplyUpdate(m.state.LatestUpdate).Publishing)
	}
	var requestVersions protocol.SourceVersions
	requestVersions.SetVersion(request.Sources, request.RosterVersion)
	publishing = publishing.Subtract(record.MuteVersions.GetLaterSources(requestVersions))
	return publishing.Subtract(request.Sources) != publishing
}
