package controltest

import (
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/sim/servers"
)

// Process is a gateway or a node, across restarts.
type Process struct {
	*servers.Process
	// Workers is set for a node.
	Workers *Workers
	// IsMediaBlocked cuts a node off from its clients, and IsEgressBlocked only what it sends them.
	IsMediaBlocked, IsEgressBlocked bool
}

// SetPaused stops or continues the process. Its input waits meanwhile.
func (p *Process) SetPaused(isPaused bool) {
	p.Process.SetPaused(isPaused)
	if p.Workers != nil {
		for _, loop := range p.Workers.loops {
			loop.passTimer.SetAfter(0)
		}
	}
}

// SetBlockedPeers blocks the traffic between the process and peers, in both directions.
func (p *Process) SetBlockedPeers(peers ...*Process) {
	var blocked []*servers.Process
	for _, peer := range peers {
		blocked = append(blocked, peer.Process)
	}
	p.Process.SetBlockedPeers(blocked...)
}

// ResetConnection loses the messages in flight between two processes, and tells both.
func (p *Process) ResetConnection(peer *Process) { p.Process.ResetConnection(peer.Process) }

// FindRoom returns the status of a room that the node owns.
func (p *Process) FindRoom(room string) (control.RoomStatus, bool) {
	return findRoomStatus(p.getStatus().OwnedRooms, room)
}

// FindStandbyRoom returns the status of a room of which the node holds a replica.
func (p *Process) FindStandbyRoom(room string) (control.RoomStatus, bool) {
	return findRoomStatus(p.getStatus().StandbyRooms, room)
}

func (p *Process) getStatus() control.Status {
	if !p.Instance.IsRunning() {
		return control.Status{}
	}
	return p.Node.GetStatus()
}

func findRoomStatus(statuses []control.RoomStatus, room string) (control.RoomStatus, bool) {
	for _, status := range statuses {
		if status.Name == room && status.Section == 0 {
			return status, true
		}
	}
	return control.RoomStatus{}, false
}
