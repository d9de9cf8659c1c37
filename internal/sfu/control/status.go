package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/outbox"
)

// maxRecentTakeovers exceeds the rooms that one failure moves to one node.
const maxRecentTakeovers = 1024

// Status is a snapshot of a Node.
type Status struct {
	// IsReady means that the node is registered, is not draining, and reaches the store, a gateway and its clients.
	IsReady bool
	// GenerationWait is empty unless joins wait after a loss of the store.
	GenerationWait string `json:",omitempty"`
	IsDraining     bool
	// RelayUnreachablePeers are the cluster addresses of the peers with which the node cannot exchange UDP.
	RelayUnreachablePeers []string `json:",omitempty"`
	// ParticipantCount counts the members of OwnedRooms.
	ParticipantCount int
	Load             wire.Load
	// CPUUtilization is the workers' mean busy share.
	CPUUtilization float64
	// OwnedRooms and StandbyRooms are in name order.
	OwnedRooms   []RoomStatus
	StandbyRooms []RoomStatus
	// TakeoverCount counts the rooms taken from a suspected owner, and
	// HandoverCount those received in a planned move.
	TakeoverCount uint64
	HandoverCount uint64
	// RefusalCount counts the rooms and joins refused for lack of capacity.
	RefusalCount uint64
	// UndatedTokenCount counts the joins refused after a loss of the store, because their tokens have no issue time.
	UndatedTokenCount uint64
	// RejoinCount counts the media sessions that were replaced by new ones.
	RejoinCount uint64
	// EventCounters is served beside this Status, not in it.
	EventCounters outbox.Counters `json:"-"`
	// Calls describes the calls that have ended on the node.
	Calls calls.Metrics `json:"-"`
	// RecentTakeovers holds the latest 1,024 takeovers and handovers, oldest first.
	RecentTakeovers []Takeover
	// Workers holds the latest cumulative counters of each worker.
	Workers []mediaplane.ProbeReply
}

// RoomStatus describes one room on a node.
type RoomStatus struct {
	Name string
	// Section is 0 except for a further section of a room that spans nodes.
	Section int `json:",omitzero"`
	Epoch   profile.Epoch
	// OwnerAddress and StandbyAddress are cluster addresses. StandbyAddress is that of the first live standby, or empty.
	OwnerAddress     string
	StandbyAddress   string
	ParticipantCount int
	// MediaCount counts the participants of an owned room that are not signalling-only.
	MediaCount int
	// ProtectedCount counts the participants whose standby path is checked.
	ProtectedCount int
	// RosterVersion is the latest committed version that the node holds.
	RosterVersion uint64
}

// Takeover records that a node became the owner of a room.
type Takeover = wire.Takeover

type takeoverLog struct {
	recent                       []Takeover
	takeoverCount, handoverCount uint64
}

func (l *takeoverLog) addTakeover(takeover Takeover) {
	takeover.Room, takeover.Section = schema.ParseSectionName(takeover.Room)
	if takeover.IsPlanned {
		l.handoverCount++
	} else {
		l.takeoverCount++
	}
	l.recent = append(l.recent, takeover)
	l.recent = l.recent[max(0, len(l.recent)-maxRecentTakeovers):]
}

func (n *Node) measureCoverage() *wire.Coverage {
	coverage := &wire.Coverage{}
	for _, room := range n.GetStatus().OwnedRooms {
		coverage.MediaCount += room.MediaCount
		coverage.ProtectedCount += room.ProtectedCount
	}
	return coverage
}

// outageTimeout is how long a node stays ready without the store or a gateway, if no peer has one either. It outlasts
// an election and a restart of the gateways.
const outageTimeout = 15 * time.Second

func (n *Node) lacksStore() bool {
	return n.store.IsIsolated() || n.store.GetOutageDuration() >= outageTimeout
}

// lacksGateway lets the nodes of a new cluster become ready before its gateways start.
func (n *Node) lacksGateway() bool {
	return n.isUnserved() || n.gatewayTime != 0 && n.monitor.GetRunningTime().Sub(n.gatewayTime) >= outageTimeout
}

// GetStatus returns a snapshot.
func (n *Node) GetStatus() Status {
	status := Status{
		GenerationWait: n.store.DescribeWait(), RelayUnreachablePeers: n.spread.Prober.ListUnreachable(),
		IsReady:    n.isRegistered() && !n.moves.IsDraining() && !n.lacksStore() && !n.lacksGateway() && !n.mediaPath.IsOutOfService(),
		IsDraining: n.moves.IsDraining(), ParticipantCount: n.participantCount, Load: n.getLoad(), CPUUtilization: n.workers.GetUsage().Utilization,
		TakeoverCount: n.takeovers.takeoverCount, HandoverCount: n.takeovers.handoverCount,
		UndatedTokenCount: n.rosters.GetUndatedTokenCount(),
		RefusalCount:      n.refusalCount, RejoinCount: n.sections.GetRejoinCount(), EventCounters: n.rosters.GetEventCounters(),
		RecentTakeovers: slices.Clone(n.takeovers.recent), Workers: n.workers.ListReplies(), Calls: n.history.GetMetrics(),
	}
	for _, room := range n.rooms.ListValues() {
		roomStatus := RoomStatus{
			Name: room.key.Name, Epoch: room.key.Epoch, OwnerAddress: n.self.Address, ParticipantCount: room.media.GetMemberCount(),
			RosterVersion: room.roster.GetVersion(),
		}
		roomStatus.Name, roomStatus.Section = schema.ParseSectionName(room.key.Name)
		if link := room.standbys.GetLiveLink(); link != nil {
			roomStatus.StandbyAddress = link.Address
		}
		for state := range room.media.IterateStates() {
			if !state.Record.IsSignallingOnly {
				roomStatus.MediaCount++
			}
			if room.standbys.IsProtected(state) {
				roomStatus.ProtectedCount++
			}
		}
		status.OwnedRooms = append(status.OwnedRooms, roomStatus)
	}
	for _, standby := range n.standbyRooms.ListValues() {
		name, index := schema.ParseSectionName(standby.key.Name)
		status.StandbyRooms = append(status.StandbyRooms, RoomStatus{
			Name: name, Section: index, Epoch: standby.key.Epoch, OwnerAddress: standby.owner.Address, StandbyAddress: n.self.Address,
			ParticipantCount: standby.replica.CountLocalMembers(), ProtectedCount: standby.replica.GetReachableCount(),
			RosterVersion: standby.replica.GetStatus().RosterVersion,
		})
	}
	return status
}
