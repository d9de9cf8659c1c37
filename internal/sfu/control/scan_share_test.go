package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestPeersScanTheShareOfNodeWithoutStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	var names []string
	for index := range 20 {
		names = append(names, fmt.Sprint("abandoned-", index))
		c.StartRoom(names[index], 1)[0].IsOffline = true
	}
	restartWithStore(c, c.Database.Clone())
	c.Loop.RunFor(2 * time.Second)
	c.Nodes[0].IsStoreBlocked, c.Nodes[1].IsStoreBlocked = true, true
	c.WaitUntil(3*time.Minute, "every member has timed out", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return len(c.ReadRoster(name).Members) > 0 })
	})
}
