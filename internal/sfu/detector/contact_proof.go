package detector

import (
	"cmp"
	"time"
)

// In a partition the witnesses of this node's zone have lost the owner too, while its clients have not, and a
// takeover would split the room. So a silence counts only once this node is known to reach the rest of the cluster.

// advanceContactProof looks for that proof, and reads the store if nothing else gives it.
func (w *OwnerWatch) advanceContactProof() {
	c, now := w.cluster, w.cluster.Loop.Now()
	if w.doubtTime == 0 {
		w.doubtTime, w.proofTime, w.answeredTime = now, 0, w.peer.AnsweredTime
	}
	if c.Monitor.GetRunningTime() < c.backoffEndTime {
		return
	}
	for _, peer := range c.Monitor.ListPeers() {
		if peer.RoundTrip > 0 && c.getZone(peer.Address) != c.Zone && peer.AnsweredTime > w.peer.GetSilenceStart() {
			w.majorityTime = max(w.majorityTime, peer.AnsweredTime)
		}
	}
	if w.mayBeCutOff() {
		w.readStore()
	} else {
		w.proofTime = cmp.Or(w.proofTime, now)
	}
}

// hasContactProof reports whether the owner's silence cannot be due to a partition around this node.
// With skipsBackoff, it may be due to one that has just ended.
func (w *OwnerWatch) hasContactProof(skipsBackoff bool) bool {
	c := w.cluster
	if c.Monitor.GetRunningTime() < c.backoffEndTime || w.mayBeCutOff() {
		return false
	}
	return skipsBackoff || w.proofTime.Sub(w.doubtTime) <= MaxProofDelay+c.Monitor.GetMaxRoundTrip() ||
		c.Loop.Now().Sub(w.proofTime) >= getBackoffDelay(w.proofTime.Sub(w.answeredTime))
}

// getBackoffDelay returns how long after a partition of duration a connection may stay silent.
func getBackoffDelay(duration time.Duration) time.Duration {
	return min(duration+backoffMargin, MaxBackoffPeriod)
}

// mayBeCutOff reports whether a partition around this node's zone could explain the owner's silence. Of two zones,
// the owner may be the only node of its own, so only a gateway that fell silent with it suggests more than its failure.
func (w *OwnerWatch) mayBeCutOff() bool {
	c := w.cluster
	if w.isRecent(w.majorityTime) || c.getZone(w.peer.Address) == c.Zone {
		return false
	}
	return c.countZones() > 2 || c.hasLostGatewayWith(w.peer)
}

// mayHaveLostClientsToPeer reports whether the owner's clients may have followed another standby, beyond a partition
// that has this node on the owner's side. They answer this node too, and would follow it away from the store.
func (w *OwnerWatch) mayHaveLostClientsToPeer() bool {
	return w.cluster.hasJustLostGateway() && w.cluster.Loop.Now().Sub(w.storeTime) >= EvidenceLifetime
}

func (w *OwnerWatch) readStore() {
	if !w.isReadingStore {
		w.isReadingStore, w.storeRequestTime = true, w.cluster.Loop.Now()
		w.probes.ReadStore(w.replicas.ListValues()[0].key.Name)
	}
}

// HandleStoreReply takes the result of Probes.ReadStore.
func (w *OwnerWatch) HandleStoreReply(err error) {
	if w.isReadingStore = false; err == nil {
		w.storeTime, w.majorityTime = w.storeRequestTime, max(w.majorityTime, w.storeRequestTime)
	}
}
