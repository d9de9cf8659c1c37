// Package gatewaylink is a node's side of its links to gateways, and of the client connections that they carry.
// It paces data messages, and knows nothing of rooms beyond their data logs.
//
// Invariants:
//   - A gateway has at most one link. A broken link carries no connection, and is never repaired.
//   - A connection closes once, and Connection.Send does nothing afterwards.
//   - A member without any right is sent neither roster changes nor speakers.
//   - Each connection receives its room's data messages in log order. None starts while the window of the
//     connection or of its link is full.
package gatewaylink

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

const (
	// timeout is the silence after which a gateway's clients count as detached.
	timeout = 5 * time.Second
	// A gateway whose link has broken is told of this node every announcementInterval, for
	// restartPeriod. By then the node has noticed an outage of the store, which prolongs that.
	announcementInterval = 400 * time.Millisecond
	restartPeriod        = 2 * cleanup.Interval
	// Memory is how long a broken link is remembered, for a gateway that was only paused.
	Memory = 10 * time.Minute
	// minSlotDelay lets a heartbeat that is a tick early count for its slot.
	minSlotDelay = 75 * time.Millisecond
)

// Config is the environment of Links.
type Config struct {
	Loop    *eventloop.Loop
	Monitor *liveness.Monitor
	Network wire.Network
}

// Links holds a node's links, by the address of the gateway.
type Links struct {
	config Config
	links  sorted.Map[string, *Link]
}

// Link is one link ID of one gateway.
type Link struct {
	// Verdicts holds what the gateway has said about other nodes.
	Verdicts detector.GatewayVerdicts

	links    *Links
	address  string
	id       uint64
	isBroken bool
	// hasExited means that the connection closed sooner than a silence would have closed it.
	hasExited bool
	// isSaturated and region are from the latest heartbeat.
	isSaturated bool
	region      string
	// reportedVersions holds the roster versions that the gateway has been told, by room. It is nil before the first reply.
	reportedVersions map[string]uint64
	// snapshots is keyed by room.
	snapshots   map[string]retainedSnapshot
	connections sorted.Map[uint64, *Connection]
	data        linkData

	receiveTime, announcementTime eventloop.RunningTime
}

// New returns Links without a link.
func New(config Config) *Links { return &Links{config: config} }

// Get returns the link of the gateway at address, or nil.
func (s *Links) Get(address string) *Link { return s.links.Get(address) }

// Open takes a message of the link with linkID, which replaces any earlier link of that gateway.
func (s *Links) Open(address string, linkID uint64) *Link {
	link := s.links.Get(address)
	if link == nil || link.id != linkID {
		if link != nil {
			link.Break()
		}
		link = &Link{links: s, address: address, id: linkID}
		s.links.Put(address, link)
	}
	link.RecordInput()
	return link
}

// HandleHeartbeat is Open for a heartbeat with a link ID.
func (s *Links) HandleHeartbeat(address string, heartbeat *wire.Heartbeat) *Link {
	link := s.Open(address, heartbeat.LinkID)
	link.isSaturated, link.region = heartbeat.IsSaturated, heartbeat.Region
	return link
}

// Describe returns the links as evidence for the detector.
func (s *Links) Describe() []detector.Gateway {
	gateways := make([]detector.Gateway, 0, s.links.GetCount())
	for l := range s.links.IterateValues() {
		gateways = append(gateways, detector.Gateway{
			Address: l.address, IsBroken: l.isBroken, HasExited: l.hasExited, ReceiveTime: l.receiveTime, Verdicts: &l.Verdicts,
			Region: l.region,
		})
	}
	return gateways
}

// HasWorkingLink reports whether some gateway has been heard in its latest slot.
func (s *Links) HasWorkingLink() bool {
	for link := range s.links.IterateValues() {
		if !link.isBroken && link.GetSilence() < detector.MaxSlotPeriod+detector.GatewayDelay {
			return true
		}
	}
	return false
}

// SendToAll sends envelope on every link that is not broken.
func (s *Links) SendToAll(envelope *wire.Envelope) {
	for link := range s.links.IterateValues() {
		if !link.isBroken {
			link.sendEnvelope(envelope)
		}
	}
}

// GetSlotDelay returns the time until the turn of the gateway at address, or 0 if it has none.
// phase is a constant of this node, which spreads one gateway's heartbeats to all nodes over the period.
func (s *Links) GetSlotDelay(address string, phase uint64) time.Duration {
	gateway, now := s.links.Get(address), s.config.Loop.Now()
	if gateway == nil {
		return 0
	}
	links := slices.DeleteFunc(s.links.ListValues(), (*Link).IsBroken)
	index := slices.Index(links, gateway)
	if index < 0 || len(links) <= detector.MaxUnscheduledGateways {
		return 0
	}
	period := min(time.Duration(len(links))*detector.SlotInterval, detector.MaxSlotPeriod)
	offset := period*time.Duration(index)/time.Duration(len(links)) + time.Duration(phase%uint64(period))
	return now.Add(minSlotDelay - offset).RoundUp(period).Add(offset).Sub(now)
}

// ClusterState is the input of Links.Advance.
type ClusterState struct {
	HasStoreFailed bool
	// SuspectsPartition keeps the silent gateways, which are part of the sign of one.
	SuspectsPartition bool
	// IsScaledDown means that the peers which are down have announced their exits.
	IsScaledDown bool
}

// Advance breaks and forgets the silent links. It returns the gateways to which this node must introduce itself:
// they may have restarted, and cannot read the registry while the store is down.
func (s *Links) Advance(state ClusterState) (announcements []string) {
	now := s.config.Monitor.GetRunningTime()
	for _, link := range s.links.ListValues() {
		silence := link.GetSilence()
		switch {
		case silence > Memory && !state.HasStoreFailed && (!state.SuspectsPartition || state.IsScaledDown && link.hasExited):
			s.links.Delete(link.address)
		case silence > timeout:
			link.Break()
		}
		link.releaseSnapshots(now)
		mayRestart := link.isBroken && (silence < restartPeriod || state.HasStoreFailed)
		if mayRestart && now.Sub(link.announcementTime) >= announcementInterval {
			link.announcementTime, announcements = now, append(announcements, link.address)
		}
	}
	return announcements
}

// RecordInput notes a message from the gateway.
func (l *Link) RecordInput() { l.receiveTime = l.links.config.Monitor.GetRunningTime() }

// GetSilence returns the running time since the latest one.
func (l *Link) GetSilence() time.Duration {
	return l.links.config.Monitor.GetRunningTime().Sub(l.receiveTime)
}

// IsSilent reports whether the gateway has missed its slot.
func (l *Link) IsSilent() bool {
	return detector.IsGatewaySilent(l.links.config.Monitor.GetRunningTime(), l.receiveTime, l.links.links.GetCount())
}

// IsBroken reports whether the link has ended.
func (l *Link) IsBroken() bool { return l.isBroken }

// IsSaturated reports whether the gateway has said that it is too slow for its clients.
func (l *Link) IsSaturated() bool { return l.isSaturated }

// Break closes every connection of the link.
func (l *Link) Break() {
	if !l.isBroken {
		l.hasExited = l.GetSilence() < timeout/2
	}
	l.isBroken, l.data.waiting, l.data.unreliable = true, nil, nil
	l.snapshots = nil
	for _, connection := range slices.Backward(l.connections.ListValues()) {
		connection.Close()
	}
}

// TakeRoomVersions returns what the gateway has not been told of occupied, which lists
// the node's rooms with members in name order.
func (l *Link) TakeRoomVersions(occupied []wire.RoomVersion) wire.RoomVersions {
	report := wire.RoomVersions{IsComplete: l.reportedVersions == nil}
	if report.IsComplete {
		l.reportedVersions = map[string]uint64{}
	}
	for _, room := range occupied {
		if l.reportedVersions[room.Name] != room.Version {
			l.reportedVersions[room.Name] = room.Version
			report.Rooms = append(report.Rooms, room)
		}
	}
	if len(l.reportedVersions) == len(occupied) {
		return report
	}
	compareName := func(room wire.RoomVersion, name string) int { return cmp.Compare(room.Name, name) }
	for _, name := range slices.Sorted(maps.Keys(l.reportedVersions)) {
		if _, isOccupied := slices.BinarySearchFunc(occupied, name, compareName); !isOccupied {
			delete(l.reportedVersions, name)
			report.Rooms = append(report.Rooms, wire.RoomVersion{Name: name})
		}
	}
	return report
}

func (l *Link) sendEnvelope(envelope *wire.Envelope) {
	l.links.config.Network.Send(l.address, envelope)
}
