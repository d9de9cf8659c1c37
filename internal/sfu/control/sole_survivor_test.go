package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestEchoedMessagesSurviveOnAStandbyThatIsTheOnlyProcessLeft(t *testing.T) {
	expectedfailure.Mark(t, "the standby has no witness, so its grant expires, and the recovery asks only the previous owner and the store for the log")
	c := controltest.New(t, controltest.Options{})
	clients := startMixedRoom(c, 0)
	sender, absent := clients[0], clients[1]
	absent.IsOffline = true
	absent.Disconnect()
	expected := sendNumberedData(c, sender, "", 5, 100*time.Millisecond)
	checkDataTexts(t, expected, sender)
	_, standby := c.GetRoles(room)
	killed := slices.DeleteFunc(slices.Concat(c.Gateways, c.Nodes), func(p *process) bool { return p == standby })
	c.IsStoreDown = true
	for _, p := range killed {
		p.Kill()
	}
	c.Loop.RunFor(7 * time.Second)
	c.IsStoreDown = false
	for _, p := range killed {
		p.Restart()
	}
	absent.IsOffline = false
	checkAllAttached(t, c, 20*time.Second, clients)
	c.Loop.RunFor(10 * time.Second)
	checkDataTexts(t, expected, absent)
	checkDataGapCount(t, 0, absent)
}
