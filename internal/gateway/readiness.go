package gateway

import "slices"

const storeWaitDescription = "Joins wait until every member of the store is back; the members' logs have the reason." +
	" If one will not return, run `steadycall store` with an empty data directory at its address."

// updateReadiness makes the gateway ready if a node answers it, or if the store shows that the cluster waits for an operator
// and that no other gateway can reach a node either. Without that evidence, a rolling restart must stop at this gateway.
func (g *Gateway) updateReadiness(status *Status) {
	if g.config.IsStoreWaitingAfterColdStart != nil && g.config.IsStoreWaitingAfterColdStart() {
		status.StoreWait = storeWaitDescription
	}
	isUp := func(link *nodeLink) bool { return link.peer.IsUp(nodeTimeout) }
	status.IsReady = slices.ContainsFunc(g.linkList, isUp) || status.StoreWait != "" || g.store.IsWaitingWithoutReports()
}
