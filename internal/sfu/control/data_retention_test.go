package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
)

func TestDataRetentionCountsFromDelivery(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		t.Run(fmt.Sprint("takeover ", hasTakeover), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 3})
			clients := c.StartRoom(room, 2)
			sender, receiver := clients[0], clients[1]
			c.IsStoreDown = true
			standbys := c.ListStandbys(room)
			for _, standby := range standbys {
				standby.Kill()
			}
			sender.SendData("text")
			c.Loop.RunFor(70 * time.Second)
			checkDataTexts(t, nil, clients...)
			receiver.IsOffline = true
			c.Loop.RunFor(5 * time.Second)
			c.IsStoreDown = false
			standbys[0].Restart()
			c.Loop.RunFor(10 * time.Second)
			if checkDataTexts(t, []string{"text"}, sender); hasTakeover {
				killRoomOwner(c)
			}
			receiver.IsOffline = false
			c.Loop.RunFor(5 * time.Second)
			checkDataTexts(t, []string{"text"}, receiver)
			checkDataGapCount(t, 0, clients...)
		})
	}
}
