package load

import (
	"net/netip"
	"slices"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// findDrains returns one fault for each move of a room that the servers announced to a client as a
// drain. It is dated by the last packet before the room's first client moved, on the clock of the room's shard.
func findDrains(plan *scenario.Plan, records []*checker.Record) []checker.Fault {
	type move struct {
		roomIndex int
		epoch     profile.Epoch
	}
	var drains []checker.Fault
	indexes := map[move]int{}
	for _, record := range records {
		for index := 1; index < len(record.Paths); index++ {
			path, address := record.Paths[index], record.Paths[index-1].Address
			if !slices.Contains(record.DrainEpochs, path.Epoch) {
				continue
			}
			key := move{plan.Participants[record.Index].Room.Index, path.Epoch}
			if _, isFound := indexes[key]; !isFound {
				indexes[key] = len(drains)
				drains = append(drains, checker.Fault{
					At: path.PreviousAt, Action: string(scenario.ActionDrain), Target: "sfu:external",
					Nodes: []string{address.String()}, MediaAddresses: []netip.AddrPort{address}, RoomIndexes: []int{key.roomIndex},
				})
			}
			drain := &drains[indexes[key]]
			drain.At, drain.RecoverAt = min(drain.At, path.PreviousAt), max(drain.RecoverAt, path.At)
		}
	}
	return drains
}
