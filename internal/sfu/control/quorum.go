package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
)

const (
	// minMajorityZones is the fewest zones among which one is a minority. Of two,
	// a zone that is cut off cannot tell that from the failure of the other.
	minMajorityZones = 3
	// After a partition, TCP retransmits up to as long as it lasted. maxBackoffPeriod bounds the wait for that.
	maxBackoffPeriod = 2 * time.Second
)

// isConnectedToCluster reports whether the owner's silence cannot be due to a partition around this node.
func (w *ownerWatch) isConnectedToCluster() bool {
	return w.node.monitor.GetRunningTime() >= w.node.backoffEndTime && w.isInMajority()
}

// isInMajority reports whether this node's zone is known not to be cut off from the
// rest of the cluster. In such a partition the local witnesses have lost the owner
// too, while its clients have not, and a takeover would split the room.
func (w *ownerWatch) isInMajority() bool {
	n := w.node
	if w.isRecent(w.majorityTime) || n.getZone(w.peer.Address) == n.self.Zone || n.countZones() < minMajorityZones {
		return true
	}
	if !w.isReadingStore {
		w.isReadingStore = true
		requestTime := n.loop.Now()
		roster.ReadHeader(n.store.GetUnguarded(), w.rooms.ListValues()[0].key.Name, func(_ roster.Header, err error) {
			if w.isReadingStore = false; err == nil {
				w.majorityTime = max(w.majorityTime, requestTime)
				w.checkOwner()
			}
		})
	}
	return false
}

// handleSilentRooms takes a gateway's report that the clients of these rooms have lost their media, which makes a majority unnecessary.
func (n *Node) handleSilentRooms(names []string) {
	for _, name := range names {
		if s := n.standbyRooms.Get(name); s != nil {
			s.clientSilenceTime = n.loop.Now()
		}
	}
	n.checkOwners()
}

// getZone returns the zone of the node at address. For a gateway or an unknown node it returns this node's own.
func (n *Node) getZone(address string) string {
	if node := n.registry.GetNode(address); node != nil {
		return node.Zone
	}
	return n.self.Zone
}

func (n *Node) countZones() int {
	var zones []string
	for _, node := range n.registry.ListNodes() {
		if !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	return len(zones)
}
