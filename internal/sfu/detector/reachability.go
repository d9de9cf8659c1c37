package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// connectionGrace is how much later than a standby a client may reach the owner.
	connectionGrace = 500 * time.Millisecond
	// failureMemory is how long one client's failure waits for another's.
	failureMemory = time.Minute
)

// Reachability finds an owner that new clients cannot reach, as behind a wrong firewall rule.
type Reachability struct {
	// client is the latest that has reached only a standby, at failureTime.
	client      string
	failureTime eventloop.Time
	// confirmationTime is when that ceased to look like one client's own problem, or 0.
	confirmationTime eventloop.Time
}

// HandleConnection notes that a new session has reached the owner.
func (r *Reachability) HandleConnection() { *r = Reachability{} }

// HandleFailure notes that the new session of client has reached a standby, and not the owner.
// isOwnerSilent means that no other client reaches the owner either.
func (r *Reachability) HandleFailure(now eventloop.Time, client string, isOwnerSilent bool) {
	isSecondClient := r.client != client && now.Sub(r.failureTime) < failureMemory
	if r.confirmationTime == 0 && (isSecondClient || isOwnerSilent) {
		r.confirmationTime = now
	}
	r.client, r.failureTime = client, now
}

// TakeVerdict reports, once, that the owner is unreachable.
func (r *Reachability) TakeVerdict(now eventloop.Time) (isUnreachable bool) {
	if r.confirmationTime == 0 || now.Sub(r.confirmationTime) < connectionGrace {
		return false
	}
	*r = Reachability{}
	return true
}
