package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

// A size limit of 0 drops every datagram between the first client and the room's first owner.
func TestRoomMovesForOneClientThatCannotReachItsOwner(t *testing.T) {
	const deadline = 20 * time.Second
	for name, limit := range map[string]sizeLimit{
		"inbound from the join":    {clientCount: 1},
		"inbound during the call":  {clientCount: 1, startTime: 4 * time.Second},
		"outbound from the join":   {clientCount: 1, isOutbound: true},
		"outbound during the call": {clientCount: 1, startTime: 4 * time.Second, isOutbound: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runWithSizeLimit(t, `{duration: 21s, `+smallCall+`}`, limit)
			if result.moveCount != 1 || result.wasAnyNodeUnready {
				t.Errorf("%d moves and wasAnyNodeUnready %t, expected 1 and false", result.moveCount, result.wasAnyNodeUnready)
			}
			for _, subject := range result.subjects {
				path, hasPath := subject.FindPath(deadline)
				isFrozen := func(tile *checker.TileView) bool { return tile.Arrivals.FindFirstAfter(path.At).At > deadline }
				if !hasPath || path.Address == result.firstOwner.mediaAddress || slices.ContainsFunc(subject.Tiles, isFrozen) {
					t.Errorf("%s at %s: expected video from another node than %s, actual path %+v", subject.Identity, deadline, result.firstOwner.mediaAddress, path)
				}
			}
		})
	}
}
