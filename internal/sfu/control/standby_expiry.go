package control

import "slices"

// updateStandbyExpiries notes when the grant of each silent standby expires.
func (r *room) updateStandbyExpiries() {
	now := r.node.monitor.GetRunningTime()
	for _, link := range slices.Concat(r.standbys, r.replacedStandbys) {
		if !link.hasFailed() && slices.Contains(r.standbys, link) {
			link.expiryTime = 0
		} else if link.expiryTime == 0 {
			link.expiryTime = now.Add(grantLifetime - link.peer.GetDelay())
		}
	}
	r.replacedStandbys = slices.DeleteFunc(r.replacedStandbys, func(link *standbyLink) bool { return !link.mayHoldGrant() })
}

// mayHoldGrant reports whether a standby that has failed could still become the owner.
func (l *standbyLink) mayHoldGrant() bool {
	n := l.room.node
	if l.isDeclined || l.peer.Incarnation != 0 && l.peer.Incarnation != l.Incarnation {
		return false
	}
	hasExited, _ := n.verifyExit(l.peer)
	return !hasExited && (l.expiryTime == 0 || n.monitor.GetRunningTime() < l.expiryTime)
}
