package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// checkSequencesRise checks that each sender's sequences rise at receiver.
func checkSequencesRise(t *testing.T, receiver *client) {
	t.Helper()
	previous := map[protocol.MemberID]protocol.Data{}
	for position, data := range receiver.Data {
		if last := previous[data.From]; data.Sequence <= last.Sequence {
			t.Fatalf("message %d at %s has sequence %d (index %#x) after %d (index %#x) from member %d, and the gaps are at %v",
				position, receiver.Claims.Identity, data.Sequence, data.Index, last.Sequence, last.Index, data.From, receiver.DataGaps)
		}
		previous[data.From] = data
	}
}

// The kills leave owners without a standby, and rooms without any holder.
func TestOverlappingKillsLoseAndRepeatNoMessage(t *testing.T) {
	t.Parallel()
	// Past findings: a recovery that reads the store, and two takeovers during the copy of the history.
	seeds := []uint64{687, 1171, 2005}
	for seed := range *scheduleCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 9))
			c := controltest.New(t, controltest.Options{NodeCount: 2 + random.IntN(3), ZoneCount: 1 + random.IntN(3), Seed: seed})
			clients, sentCount := c.StartRoom(room, 4), 0
			for index, member := range clients {
				member.SendsFirstPending, member.UplinkDelay = index%2 == 0, time.Duration(random.IntN(100))*time.Millisecond
			}
			timer := c.Loop.RunEvery(20*time.Millisecond, func() {
				sender := clients[random.IntN(len(clients))]
				if sender.GetPendingCount() < 20 {
					sentCount++
					sender.SendData(fmt.Sprint(sentCount))
				}
			})
			for range 3 {
				processes := slices.Concat(c.Nodes, c.Gateways)
				var undoFunctions []func()
				for _, index := range random.Perm(len(processes))[:2+random.IntN(len(processes)-1)] {
					// The sender misses the echo of a message that the others receive, and repeats it later.
					sender := clients[random.IntN(len(clients))]
					sentCount++
					sender.SendData(fmt.Sprint(sentCount))
					c.Loop.RunFor(sender.UplinkDelay + 19*time.Millisecond)
					sender.IsOffline = true
					c.Loop.RunAfter(time.Duration(10+random.IntN(1<<random.IntN(13)))*time.Millisecond, func() { sender.IsOffline = false })
					if p := processes[index]; random.IntN(4) == 0 {
						p.SetPaused(true)
						undoFunctions = append(undoFunctions, func() { p.SetPaused(false) })
					} else {
						p.Kill()
						undoFunctions = append(undoFunctions, p.Restart)
					}
					c.Loop.RunFor(time.Duration(random.IntN(4<<random.IntN(11))) * time.Millisecond)
				}
				for _, undo := range undoFunctions {
					undo()
					c.Loop.RunFor(time.Duration(random.IntN(1<<random.IntN(11))) * time.Millisecond)
				}
				c.Loop.RunFor(time.Duration(random.IntN(8000)) * time.Millisecond)
			}
			timer.Stop()
			c.WaitUntil(40*time.Second, "every message is echoed", func() bool {
				return !slices.ContainsFunc(clients, func(member *client) bool { return member.GetPendingCount() > 0 })
			})
			c.Loop.RunFor(5 * time.Second)
			removeAcknowledgements(clients)
			checkDataCounts(t, sentCount, clients...)
			checkDataTexts(t, listDataTexts(clients[0]), clients...)
			checkDataGapCount(t, 0, clients...)
			for _, receiver := range clients {
				checkSequencesRise(t, receiver)
			}
		})
	}
}
