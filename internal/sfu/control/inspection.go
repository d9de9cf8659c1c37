package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/membersearch"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/room"
)

// createReport answers an operator's query. It needs no store.
func (n *Node) createReport(query wire.NodeQuery) *wire.NodeReport {
	report, search := &wire.NodeReport{}, membersearch.New(query.SearchText)
	for _, r := range n.rooms.ListValues() {
		for _, m := range r.members.ListValues() {
			search.AddMember(r.name, m.State.Record.Identity, m.State.Record.Name)
		}
	}
	report.Matches, report.MatchCount = search.GetMatches()
	if !query.NeedsRooms {
		return report
	}
	for _, r := range n.rooms.ListValues() {
		if r.Section == 0 {
			report.Rooms = append(report.Rooms, r.createReport())
		} else {
			report.Sections = append(report.Sections, r.createReport())
		}
	}
	for _, link := range n.gateways.ListLinks() {
		connections := slices.DeleteFunc(link.Attachments.ListValues(), (*room.Attachment).IsMediaOnly)
		report.Gateways = append(report.Gateways, wire.GatewayReport{
			Address: link.Address, IsUp: !link.IsBroken, AttachmentCount: len(connections),
		})
	}
	return report
}

func (r *ownedRoom) createReport() wire.RoomReport {
	report := wire.RoomReport{Name: r.name, Section: r.Section, Epoch: r.key.Epoch, MemberCount: r.GetMemberCount()}
	if link := r.standbys.GetLiveStandby(); link != nil {
		report.StandbyAddress = link.Address
	}
	for _, m := range r.members.ListValues() {
		if !m.State.Record.IsSignallingOnly {
			report.MediaCount++
		}
		if m.isProtected() {
			report.ProtectedCount++
		}
	}
	return report
}
