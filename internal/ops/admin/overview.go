package admin

import (
	"maps"
	"slices"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

// Overview is the reply to GET overview.
type Overview struct {
	Nodes    []gateway.NodeSummary `json:"nodes"`
	Gateways []GatewayOverview     `json:"gateways"`
	Rooms    []RoomOverview        `json:"rooms"`
	// HasAllRooms means that the store, or else every node, has answered.
	HasAllRooms bool `json:"complete"`
	// StoreError is empty if the rooms were read from the store.
	StoreError  string   `json:"storeError,omitempty"`
	SilentNodes []string `json:"silentNodes"`
}

// GatewayOverview describes a gateway that some node has heard recently.
type GatewayOverview struct {
	Address     string `json:"address"`
	IsUp        bool   `json:"up"`
	MemberCount int    `json:"memberCount"`
}

// RoomOverview describes a room as its owner reports it, or else as the store holds it.
type RoomOverview struct {
	Name           string `json:"name"`
	MemberCount    int    `json:"memberCount"`
	OwnerAddress   string `json:"ownerAddress"`
	StandbyAddress string `json:"standbyAddress"`
	// Protection is nil unless the owner has answered.
	Protection *Protection `json:"protection"`
	epoch      profile.Epoch
}

// Protection counts the members who joined with media, and those of them whom a standby reaches.
type Protection struct {
	MediaCount     int `json:"mediaCount"`
	ProtectedCount int `json:"protectedCount"`
}

func readOverview(core *gateway.Gateway, _ []string, done reply) {
	core.ListRooms(func(storedRooms []gateway.RoomSummary, storeErr *protocol.Error) {
		core.InspectNodes(wire.NodeQuery{NeedsRooms: true}, func(inspection gateway.Inspection) {
			overview := Overview{
				Nodes: inspection.Nodes, Gateways: mergeGateways(inspection), Rooms: mergeRooms(storedRooms, inspection),
				HasAllRooms: storeErr == nil || inspection.IsComplete, SilentNodes: inspection.SilentNodes,
			}
			if storeErr != nil {
				overview.StoreError = storeErr.Message
			}
			done(overview, nil)
		})
	})
}

func mergeGateways(inspection gateway.Inspection) []GatewayOverview {
	var gateways sorted.Map[string, GatewayOverview]
	for _, report := range inspection.Reports {
		for _, link := range report.Gateways {
			known := gateways.Get(link.Address)
			gateways.Put(link.Address, GatewayOverview{
				Address: link.Address, IsUp: known.IsUp || link.IsUp, MemberCount: known.MemberCount + link.AttachmentCount,
			})
		}
	}
	return append([]GatewayOverview{}, gateways.ListValues()...)
}

// mergeRooms returns the rooms that have members, in name order. It ignores the report of a superseded owner.
func mergeRooms(storedRooms []gateway.RoomSummary, inspection gateway.Inspection) []RoomOverview {
	rooms := make(map[string]RoomOverview, len(storedRooms))
	for _, room := range storedRooms {
		rooms[room.Name] = RoomOverview{room.Name, room.MemberCount, room.OwnerAddress, room.StandbyAddress, nil, room.Epoch}
	}
	for address, report := range inspection.Reports {
		for _, room := range report.Rooms {
			// A new owner reports no members until it has read the roster.
			if room.Epoch >= rooms[room.Name].epoch && room.MemberCount > 0 {
				protection := &Protection{room.MediaCount, room.ProtectedCount}
				rooms[room.Name] = RoomOverview{room.Name, room.MemberCount, address, room.StandbyAddress, protection, room.Epoch}
			}
		}
	}
	for _, section := range listLatestSections(inspection) {
		if protection := rooms[section.Name].Protection; protection != nil {
			protection.MediaCount += section.MediaCount
			protection.ProtectedCount += section.ProtectedCount
		}
	}
	merged := slices.AppendSeq(make([]RoomOverview, 0, len(rooms)), maps.Values(rooms))
	slices.SortFunc(merged, func(left, right RoomOverview) int { return strings.Compare(left.Name, right.Name) })
	return merged
}

// listLatestSections returns the report of each section's latest owner, in no particular order.
func listLatestSections(inspection gateway.Inspection) []wire.RoomReport {
	sections := map[string]wire.RoomReport{}
	for _, report := range inspection.Reports {
		for _, section := range report.Sections {
			if name := schema.FormatSectionName(section.Name, section.Section); section.Epoch > sections[name].Epoch {
				sections[name] = section
			}
		}
	}
	return slices.Collect(maps.Values(sections))
}
