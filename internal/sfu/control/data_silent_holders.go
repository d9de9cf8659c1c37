package control

import (
	"math"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// An inheritance can end while an earlier owner still echoes beyond a partition.
// Those messages follow the room's DataGap, and a member that joins later has had none.

// loadSilentHolders follows the claim, and continues the previous owner's requests once the inheritance has ended.
func (r *room) loadSilentHolders() {
	if record := r.writer.GetHeader().SilentHolders; record != nil {
		r.data.silentRecord, r.data.silentHolders = *record, slices.Clone(record.Grants)
	}
}

// pollSilentHolders follows the end of the inheritance. Its write precedes that of any later join.
func (r *room) pollSilentHolders() {
	data, record := &r.data, &r.data.silentRecord
	if len(record.Grants) == 0 {
		record.Version = r.rosterVersion
	}
	if added := data.silentHolders[len(record.Grants):]; len(added) > 0 {
		record.MayHaveGateway = record.MayHaveGateway || r.mayHaveGateway(added)
		r.storeSilentHolders()
	}
	r.requestSilentSummaries()
}

func (r *room) storeSilentHolders() {
	record := r.data.silentRecord
	record.Grants = r.data.silentHolders
	r.writer.StageSilentHolders(record)
}

// mayHaveGateway reports whether a gateway is lost or may reach one of holders, and requests the next verdicts on all of them.
func (r *room) mayHaveGateway(holders []roster.Grant) bool {
	return r.node.findGatewayLoss() != 0 || len(slices.DeleteFunc(slices.Clone(holders), func(holder roster.Grant) bool {
		return isUnreachableFrom(r.node.gateways.ListValues(), holder.Address, 0, wire.VerdictSilent)
	})) > 0
}

// requestSilentSummaries repeats itself. The interval grows, but stays below the dataRetention of a summary.
func (r *room) requestSilentSummaries() {
	n := r.node
	if r.isClosed || len(r.data.silentHolders) == 0 {
		return
	}
	for _, holder := range r.data.silentHolders {
		n.sendHistoryRequest(holder.Address, &wire.HistoryRequest{Room: r.key.Name, Owner: n.newGrant(r.key.Epoch), PreviousOwner: holder, AfterIndex: math.MaxUint64})
	}
	n.loop.RunAfter(min(historyRequestInterval+n.loop.Now().Sub(r.data.inheritanceEndTime)/10, dataRetention/4), r.requestSilentSummaries)
	// The first check requests the gateways' verdicts for the second.
	r.checkSilentHoldersGateways()
	n.loop.RunAfter(evidenceLifetime*3/4, r.checkSilentHoldersGateways)
}

// checkSilentHoldersGateways reports a possible loss once every gateway is back, and none of them reaches a holder, which may never answer.
// A gateway may never return either, so a newcomer is told after historyTimeout, as the earlier members were.
func (r *room) checkSilentHoldersGateways() {
	record := &r.data.silentRecord
	if r.isClosed || !record.MayHaveGateway || len(r.data.silentHolders) == 0 {
		return
	}
	if r.mayHaveGateway(r.data.silentHolders) {
		if slices.ContainsFunc(r.members.ListValues(), (*member).isSilentHolderGapDue) {
			r.reportSilentHolderLoss(r.data.silentHolders[0])
		}
		return
	}
	if record.MayHaveGateway = false; r.hasMemberAfter(record.Version) {
		r.reportSilentHolderLoss(r.data.silentHolders[0])
	}
	r.storeSilentHoldersAfterGap()
}

// isSilentHolderGapDue reports whether the member has joined after the latest DataGap for the silent holders, and historyTimeout has passed.
func (m *member) isSilentHolderGapDue() bool {
	data := &m.room.data
	return uint64(m.state.Record.ID) > max(data.silentRecord.Version, data.silentGapVersion) &&
		m.room.node.loop.Now().Sub(max(m.joinTime, data.inheritanceEndTime)) >= historyTimeout
}

func (r *room) reportSilentHolderLoss(holder roster.Grant) {
	r.data.silentGapVersion = r.rosterVersion
	r.logger.Warn("a previous owner may have delivered data messages after the wait for them", "previousOwner", holder.Address)
	r.appendGapEntry()
	r.deliverReplicatedData()
}

func (r *room) hasMemberAfter(rosterVersion uint64) bool {
	return slices.ContainsFunc(r.members.ListValues(), func(m *member) bool { return uint64(m.state.Record.ID) > rosterVersion })
}

// handleSilentHolderReply reports a further loss if the holder may have delivered after the wait for it had ended.
func (r *room) handleSilentHolderReply(reply *wire.HistoryReply) {
	data := &r.data
	index := slices.Index(data.silentHolders, reply.Request.PreviousOwner)
	if index < 0 || reply.Summary == nil && !reply.IsMissing {
		return
	}
	data.silentHolders = slices.Delete(data.silentHolders, index, index+1)
	if r.needsGapForSilentHolder(reply) {
		r.reportSilentHolderLoss(reply.Request.PreviousOwner)
	}
	r.storeSilentHoldersAfterGap()
}

func (r *room) needsGapForSilentHolder(reply *wire.HistoryReply) bool {
	record := &r.data.silentRecord
	switch {
	case reply.IsMissing:
		// The holder has restarted, or its log has expired.
		return r.hasMemberAfter(record.Version) && record.MayHaveGateway
	case reply.Summary.DeliveryTime == 0:
		return false
	case slices.Contains(record.Grants, reply.Request.PreviousOwner):
		// The end of that wait is on another node's clock.
		return true
	default:
		return reply.SendTime.Sub(reply.Summary.DeliveryTime) <= r.node.loop.Now().Sub(r.data.inheritanceEndTime)+clockMargin
	}
}

// storeSilentHoldersAfterGap keeps a holder that has answered in the header until no takeover can lose its DataGap.
func (r *room) storeSilentHoldersAfterGap() {
	switch {
	case r.isClosed:
	case r.data.gapIndex > r.data.deliveredIndex:
		r.node.loop.RunAfter(maintenanceInterval, r.storeSilentHoldersAfterGap)
	default:
		r.storeSilentHolders()
	}
}
