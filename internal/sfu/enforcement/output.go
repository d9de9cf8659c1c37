package enforcement

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The interval between the dismissals of one grant doubles from minDismissalInterval to maxDismissalInterval.
// A shorter one ends a record sooner after a partition, and sends more to a node that has crashed.
const minDismissalInterval, maxDismissalInterval = 200 * time.Millisecond, 6400 * time.Millisecond

// Output is what a Ledger asks of its caller.
type Output struct {
	// NeedsWrite means that the stored Exposure has a record or a leave that has ended. Omitting the write is safe.
	NeedsWrite bool
	// Dismissals are the dropped grants whose nodes must be told to close them. Their answers go to HandleGrantEnd.
	Dismissals []roster.Grant
}

// dismissalSchedule paces the dismissals of one grant. The zero value is due.
type dismissalSchedule struct {
	dueTime  eventloop.Time
	interval time.Duration
}

// TakeOutput returns what is due at now.
func (l *Ledger) TakeOutput(now eventloop.Time) Output {
	output := Output{NeedsWrite: l.isStoreOutdated}
	l.isStoreOutdated = false
	for index := range l.records {
		// Until its drop has committed, a grant may still be needed for a takeover.
		if each := &l.records[index]; each.isCommitted && now >= each.dismissal.dueTime {
			interval := min(max(2*each.dismissal.interval, minDismissalInterval), maxDismissalInterval)
			each.dismissal = dismissalSchedule{now.Add(interval), interval}
			output.Dismissals = append(output.Dismissals, each.Grant)
		}
	}
	return output
}

// ExpediteDismissals makes every dismissal due, as when a restriction waits for their answers.
func (l *Ledger) ExpediteDismissals() {
	for index := range l.records {
		l.records[index].dismissal = dismissalSchedule{}
	}
}
