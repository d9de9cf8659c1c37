package harness

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// RestorationTimeout is how long the final read waits for the gateways to serve rosters
// after a loss of the store. It outlasts their wait for a silent node.
const RestorationTimeout = 40 * time.Second

// ErrNotRestored fails the final read of a cluster that has a gateway and a node without a fault.
var ErrNotRestored = fmt.Errorf("no gateway served a roster within %s after the store lost data", RestorationTimeout)

// ReadFinalRoster reads a room's committed roster with execute. getElapsed
// returns the time since the start of the run.
func ReadFinalRoster(room *scenario.Room, getElapsed func() time.Duration, execute func(store.Transaction) (store.Result, error)) checker.FinalRoster {
	final := checker.FinalRoster{RoomIndex: room.Index, RequestAt: getElapsed()}
	result, err := execute(roster.NewReadTransaction(room.Name))
	final.ReplyAt = getElapsed()
	var committed roster.Committed
	if err == nil {
		committed, err = roster.ParseCommitted(result)
	}
	if err != nil {
		final.Error = err.Error()
	}
	final.Version, final.Members, final.Changes = committed.Version, committed.Members, committed.Changes
	return final
}
