package gateway

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

// RoomSummary describes a room that has members.
type RoomSummary struct {
	Name          string        `json:"name"`
	MemberCount   int           `json:"memberCount"`
	RosterVersion uint64        `json:"rosterVersion"`
	Epoch         profile.Epoch `json:"epoch"`
	// OwnerAddress and StandbyAddress are cluster addresses, as last committed.
	OwnerAddress   string `json:"ownerAddress"`
	StandbyAddress string `json:"standbyAddress"`
	// DroppedAddresses are those of the former holders that have neither acknowledged their drop nor been retired.
	DroppedAddresses []string `json:"droppedAddresses,omitempty"`
	// Sections lists the further sections of a room that spans nodes. Its other members are at OwnerAddress.
	Sections []SectionSummary `json:"sections,omitempty"`
}

// ListRooms reads the rooms that have members, in name order. It calls done once, within wire.AdminTimeout.
func (g *Gateway) ListRooms(done func([]RoomSummary, *protocol.Error)) {
	deadline := g.loop.Now().Add(wire.AdminTimeout)
	g.runAfterStatusExchange(func() { g.scanRooms(deadline.Sub(g.loop.Now()), done) }, func(err *protocol.Error) { done(nil, err) })
}

func (g *Gateway) scanRooms(timeout time.Duration, done func([]RoomSummary, *protocol.Error)) {
	summaries, sections := []RoomSummary{}, map[string][]SectionSummary{}
	g.roomScanner.StartScan(timeout, func(headers []roster.Header) {
		for _, h := range headers {
			if room, index := schema.ParseSectionName(h.Room); index != 0 && (h.MemberCount > 0 || !h.Exposure.IsEmpty()) {
				sections[room] = append(sections[room], newSectionSummary(index, h))
			} else if h.MemberCount > 0 {
				summaries = append(summaries, RoomSummary{h.Room, h.MemberCount, h.Version, h.Owner.Epoch, h.Owner.Address, h.Standby.Address, h.Exposure.ListAddresses(), nil})
			}
		}
	}, func(err error) {
		if err != nil {
			done(nil, g.newStoreError("read rooms", err))
			return
		}
		slices.SortFunc(summaries, func(a, b RoomSummary) int { return strings.Compare(a.Name, b.Name) })
		for index := range summaries {
			summary := &summaries[index]
			summary.Sections = sections[summary.Name]
			slices.SortFunc(summary.Sections, func(a, b SectionSummary) int { return cmp.Compare(a.Index, b.Index) })
		}
		done(summaries, nil)
	})
}
