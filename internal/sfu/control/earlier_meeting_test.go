package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestAwaitedRoomOutlastsDeletionOfEarlierMeeting(t *testing.T) {
	for _, bucketVersion := range []uint64{0, 100} {
		t.Run(fmt.Sprint("bucket floor ", bucketVersion), func(t *testing.T) {
			t.Parallel()
			c, neighbor := controltest.New(t, controltest.Options{}), findBucketNeighbor()
			c.StartRoom(room, 1)[0].Leave()
			c.Loop.RunFor(15 * time.Second)
			c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPut(schema.GetFloorKey(room), roster.Floor{Version: bucketVersion})}})
			image := c.Database.Clone()
			// Without the holders in the registry, the remaining node scans every bucket.
			image.Apply(store.Transaction{Then: []store.Operation{
				schema.NewPrefixOperation(store.Delete, schema.NodePrefix), schema.NewPrefixOperation(store.Delete, "/steadycall/ring/"),
			}})
			h := &heldRoom{cluster: c, clients: c.StartRoom(room, 2), holders: slices.Clone(c.Nodes)}
			h.others = append([]*process{c.AddNode()}, c.Gateways...)
			c.Loop.RunFor(time.Minute)
			h.setHoldersReachable(false, false)
			loseStore(c, image)
			visitor := c.NewClient(neighbor).Start()
			c.WaitUntil(35*time.Second, "the other room opens", func() bool { return visitor.MemberID != 0 })
			visitor.Leave()
			c.WaitUntil(roster.Retention+3*time.Minute, "both ended rooms are deleted", func() bool {
				return c.ReadRoster(neighbor).Version == 0 && c.ReadRoster(room).Version == 0
			})
			c.Loop.RunFor(40 * time.Second)
			h.setHoldersReachable(true, false)
			c.Loop.RunFor(10 * time.Second)
			checkSessionCount(t, h.clients, 1)
			checkRoomWorks(t, c, h.clients)
		})
	}
}
