package liveness

import (
	"maps"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// exitMemory is the minimum time for which the announced exit of an unwatched node is remembered.
const exitMemory = 10 * time.Minute

// announcedExit is the last heartbeat of a process. Unlike a closed connection, a firewall cannot cause it.
type announcedExit struct {
	incarnation uint64
	receiveTime eventloop.Time
}

// AnnounceExit tells every peer that this process, which has incarnation, is about to exit.
func (m *Monitor) AnnounceExit(incarnation uint64) {
	m.exitIncarnation = incarnation
	for _, peer := range m.peers.ListValues() {
		peer.SendHeartbeat()
	}
}

// RecordExit takes the announcement of the process at address with incarnation.
func (m *Monitor) RecordExit(address string, incarnation uint64) {
	maps.DeleteFunc(m.exits, func(exitedAddress string, exit announcedExit) bool {
		return m.loop.Now().Sub(exit.receiveTime) > exitMemory && m.peers.Get(exitedAddress) == nil
	})
	m.exits[address] = announcedExit{incarnation, m.loop.Now()}
}

// RecordIncarnation discards the announced exit at address, unless it is that of incarnation.
func (m *Monitor) RecordIncarnation(address string, incarnation uint64) {
	if m.exits[address].incarnation != incarnation {
		delete(m.exits, address)
	}
}

// GetExitedIncarnation returns the incarnation of the latest known process at address if it has announced its exit, and otherwise 0.
func (m *Monitor) GetExitedIncarnation(address string) uint64 { return m.exits[address].incarnation }
