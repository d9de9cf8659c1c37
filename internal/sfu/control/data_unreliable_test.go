package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestUnreliableMessagesBypassTheStoreAndAreNotReplayed(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	sender, addressed, other, absent := clients[0], clients[1], clients[2], clients[3]
	c.IsStoreDown, absent.IsOffline = true, true
	absent.Disconnect()
	sender.SendData("reliable")
	sender.SendUnreliableData("before")
	c.Loop.RunFor(time.Second)
	killRoomOwner(c)
	c.Loop.RunFor(2 * time.Second)
	sender.SendUnreliableData("private", addressed.MemberID, addressed.MemberID, sender.MemberID, 999)
	c.Loop.RunFor(100 * time.Millisecond)
	c.IsStoreDown, absent.IsOffline = false, false
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, []string{"reliable"}, sender, absent)
	checkDataTexts(t, []string{"before", "private", "reliable"}, addressed)
	checkDataTexts(t, []string{"before", "reliable"}, other)
	checkDataGapCount(t, 0, clients...)
	if data := other.Data[0]; !data.IsUnreliable || data.Index != 0 || data.FromIdentity != sender.Claims.Identity {
		t.Errorf("the message is %+v, expected an unreliable one of %s without an index", data, sender.Claims.Identity)
	}
}

func TestOversizedUnreliableMessageIsRefused(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	clients[0].SendUnreliableData(largestText[:protocol.MaxUnreliableDataBytes+1])
	c.Loop.RunFor(time.Second)
	checkDataTexts(t, nil, clients...)
	if errors := clients[0].Errors; len(errors) != 1 || errors[0].Code != protocol.ErrorTooLarge {
		t.Errorf("the errors are %+v, expected %s", errors, protocol.ErrorTooLarge)
	}
}

func TestUnreliableFloodIsDroppedForASlowReaderAndLosesNoReliableMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startSlowReader(c, 2)
	reader, sender, fastReader := clients[0], clients[1], clients[2]
	const count = 200
	for range count {
		sender.SendUnreliableData(largestText[:4000])
		c.Loop.RunFor(50 * time.Millisecond)
	}
	sender.SendData("reliable")
	c.WaitUntil(5*time.Second, "the reliable message arrives", func() bool { return slices.Contains(listDataTexts(reader), "reliable") })
	checkDataCounts(t, count+1, fastReader)
	if len(reader.Data) > count/2 || reader.Join.Attempt != 1 {
		t.Errorf("the slow reader has %d messages after %d connections, expected under %d after 1", len(reader.Data), reader.Join.Attempt, count/2)
	}
}
