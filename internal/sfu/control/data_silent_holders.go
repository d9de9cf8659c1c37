package control

import (
	"math"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// An inheritance can end while an earlier owner still echoes beyond a partition.
// Those messages follow the room's DataGap, and a member that joins later has had none.

// pollSilentHolders asks each for its summary. The interval grows, but stays below the dataRetention of that summary.
func (r *room) pollSilentHolders() {
	n := r.node
	if r.isClosed || len(r.data.silentHolders) == 0 {
		return
	}
	for _, holder := range r.data.silentHolders {
		n.sendHistoryRequest(holder.Address, &wire.HistoryRequest{Room: r.key.Name, Owner: n.newGrant(r.key.Epoch), PreviousOwner: holder, AfterIndex: math.MaxUint64})
	}
	n.loop.RunAfter(min(historyRequestInterval+n.loop.Now().Sub(r.data.inheritanceEndTime)/10, dataRetention/4), r.pollSilentHolders)
}

// handleSilentHolderReply reports a further loss if the holder may have delivered after the inheritance had ended.
func (r *room) handleSilentHolderReply(reply *wire.HistoryReply) {
	data, summary := &r.data, reply.Summary
	index := slices.Index(data.silentHolders, reply.Request.PreviousOwner)
	if index < 0 || summary == nil && !reply.IsMissing {
		return
	}
	data.silentHolders = slices.Delete(data.silentHolders, index, index+1)
	if summary != nil && summary.DeliveryTime != 0 && reply.SendTime.Sub(summary.DeliveryTime) <= r.node.loop.Now().Sub(data.inheritanceEndTime)+clockMargin {
		r.logger.Warn("a previous owner has delivered data messages after the wait for them", "previousOwner", reply.Request.PreviousOwner.Address)
		r.appendGapEntry()
		r.deliverReplicatedData()
	}
}
