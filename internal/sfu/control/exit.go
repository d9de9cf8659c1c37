package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// exitPollInterval spaces the checks for the peers' replies to the announcement.
const exitPollInterval = 5 * time.Millisecond

// PrepareExit is Drain, followed by an announcement to the peers. The process must exit when done is called.
func (n *Node) PrepareExit(done func()) {
	n.Drain(func() {
		n.monitor.AnnounceExit(n.self.Incarnation)
		sendTime := n.loop.Now()
		n.retireSelf(func() { n.runAfterPeerReplies(sendTime, done) })
	})
}

// runAfterPeerReplies calls callback once each peer is down, or has answered a heartbeat from sendTime or later.
func (n *Node) runAfterPeerReplies(sendTime eventloop.Time, callback func()) {
	if slices.ContainsFunc(n.monitor.ListPeers(), func(peer *liveness.Peer) bool {
		return peer.AnsweredTime < sendTime && peer.IsUp(detector.SuspicionTimeout)
	}) {
		n.loop.RunAfter(exitPollInterval, func() { n.runAfterPeerReplies(sendTime, callback) })
	} else {
		callback()
	}
}

func (n *Node) handleAnnouncedExit(address string, incarnation uint64) {
	n.monitor.RecordExit(address, incarnation)
	n.retirements.RecordExit(registry.Process{Address: address, Incarnation: incarnation})
}

// hasAnnouncedExit reports whether the latest known process at address has done so. The registry may know of one that this node cannot reach.
func (n *Node) hasAnnouncedExit(address string) bool {
	incarnation, record := n.monitor.GetExitedIncarnation(address), n.registry.GetNode(address)
	return incarnation != 0 && (record == nil || record.Incarnation == incarnation)
}

// isPeerLost reports whether peer is down, and its latest known process may still run.
func (n *Node) isPeerLost(peer *liveness.Peer) bool {
	return peer.IsDown(detector.StandbyTimeout) && !n.hasAnnouncedExit(peer.Address)
}
