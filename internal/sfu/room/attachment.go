package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// attachment is one client connection. Its member is nil until the Attach is accepted.
type attachment struct {
	*gatewaylink.Connection
	room   *Room
	member *Member
	// rosterVersion is the latest change that the client has been sent.
	rosterVersion uint64
	// historyID is the roster.History to which that version belongs.
	historyID uint32
	// nextSyncSnapshotTime is the earliest at which handleSync sends another snapshot.
	nextSyncSnapshotTime eventloop.Time
	// sentRights are those of the latest Joined that was not a confirmation.
	sentRights protocol.Rights
	// replacedID is the member that the gateway has allowed this join to replace.
	replacedID protocol.MemberID
	// hasProbedStore means that a write has committed since this join arrived.
	hasProbedStore bool
	// isConfirmed means that a commit has confirmed its join or resume. Until then its Joined is provisional.
	isConfirmed bool
	// awaitsReplay means that it is in the node's replayQueue.
	awaitsReplay bool
	// isCancelled means that the client has sent Leave before its join was answered.
	hasStagedJoin, isCancelled bool
	// hasDataQuery means that the answer to one waits for a commit.
	hasDataQuery bool
	// dataStartIndex is the position in the data log at which the client attached.
	dataStartIndex uint64
}

// HandleClose implements gatewaylink.Client.
func (a *attachment) HandleClose() {
	delete(a.room.attachments, a)
	if a.member != nil {
		a.member.attachment, a.member.presenceTime = nil, a.room.service.config.GetRunningTime()
	}
}

// GetRelayedBytes implements gatewaylink.Client.
func (a *attachment) GetRelayedBytes() int { return a.room.getRelayedBytes() }

// listConnections returns the connections of those members that are attached.
func listConnections(members []*Member) []*gatewaylink.Connection {
	connections := make([]*gatewaylink.Connection, 0, len(members))
	for _, m := range members {
		if m.attachment != nil {
			connections = append(connections, m.attachment.Connection)
		}
	}
	return connections
}

// Broadcast sends message to every attached member whose media this node forwards, and that may receive it.
func (r *Room) Broadcast(message protocol.ServerMessage) {
	members := slices.DeleteFunc(r.members.ListValues(), func(m *Member) bool { return !m.isLocal() })
	gatewaylink.Broadcast(listConnections(members), message, wire.Cursor{})
}

// AddConnection opens the connection of a join or resume on link, which must not be broken.
func (r *Room) AddConnection(link *gatewaylink.Link, request *wire.Attach) {
	a := &attachment{room: r, historyID: request.HistoryID}
	a.Connection = link.AddConnection(request, a)
	r.attachments[a] = struct{}{}
	r.handleAttach(a)
}

func (a *attachment) refuseIfWaiting(refusal *protocol.Error) {
	if !a.IsClosed() && !a.isCancelled {
		a.Refuse(refusal)
	}
}
