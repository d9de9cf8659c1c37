package lookup

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// localReadTimeout is what a local read adds to a lookup if the node's region has no store member that answers.
// A shorter one also gives up on a busy member.
const localReadTimeout = 30 * time.Millisecond

// mayReadLocally reports whether request is only for joins, and doubts no owner. A refusal needs a linearizable read.
func (s *Service) mayReadLocally(request *wire.Locate) bool {
	return s.LocalReader != nil && !request.IsAdmitted && !request.HasNoJoin && request.LostEpoch == 0 && s.HasCapacity(request.SizeHint)
}

// readHeaderLocally saves a join the linearizable read, which across regions takes as long as a commit. An outdated
// result decides nothing. A former owner denies the room or cannot commit, and the gateway then asks with LostEpoch.
// The claim of an absent room compares every key that was read. mayClaim is false after a conflict, which an outdated
// member would otherwise repeat.
func (l *lookup) readHeaderLocally(mayClaim bool) {
	timeout := l.Loop.RunAfter(localReadTimeout, l.readHeader)
	roster.ReadHeader(l.LocalReader, l.request.Room, func(header roster.Header, err error) {
		if !timeout.IsSet() {
			return
		}
		timeout.Stop()
		switch {
		case l.finishIfHeld():
		case err == nil && header.Owner.Address != "":
			l.finish(wire.Location{Owner: header.Owner})
		case err == nil && mayClaim && !header.IsStored() && l.HasCapacity(l.request.SizeHint) && !l.Store.CheckEvidence(header, 0, ""):
			l.header = header
			l.Store.RaiseFloor(header.Floors.Deleted)
			l.continueHistory()
		default:
			l.readHeader()
		}
	})
}
