package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestDataRetentionCountsFromDelivery(t *testing.T) {
	t.Parallel()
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

// The replay takes about 2 minutes, and the reader is offline for 10 s of it.
func TestMemberThatReconnectsDuringALongReplayLosesNoMessage(t *testing.T) {
	t.Parallel()
	for _, hasTakeover := range []bool{false, true} {
		t.Run(fmt.Sprint("takeover ", hasTakeover), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			sender, reader := startDataClient(c, c.Gateways[0]), c.NewClient(room)
			reader.Join.IsSignallingOnly, reader.BytesPerSecond = true, 14_000
			c.WaitUntil(time.Second, "the reader has joined", reader.Start().IsAttached)
			c.Loop.RunEvery(time.Second, func() { reader.Send(protocol.ClientMessage{Ping: &protocol.Ping{}}) })
			expected := sendNumberedData(c, sender, largestText[:8000], 200, 110*time.Millisecond)
			c.Loop.RunFor(70 * time.Second)
			reader.IsOffline = true
			if reader.Disconnect(); hasTakeover {
				killRoomOwner(c)
			}
			c.Loop.RunFor(10 * time.Second)
			reader.IsOffline = false
			c.Loop.RunFor(40 * time.Second)
			checkDataGapCount(t, 0, reader)
			checkDataTexts(t, expected, reader)
		})
	}
}
