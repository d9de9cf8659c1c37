package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// getOwnerWithoutStore returns the owner on the cut-off side of recoverBeyondPartition.
func getOwnerWithoutStore(c *cluster) *process {
	return slices.DeleteFunc(c.ListOwners(room), func(p *process) bool { return !p.IsStoreBlocked })[0]
}

// The old owner echoes without a pause before, during and after the join.
func TestMemberWhoJoinedDuringAnInheritanceGetsExactlyTheLaterMessagesAfterAFailure(t *testing.T) {
	for name, applyFault := range map[string]func(*cluster){
		"new owner exits": func(c *cluster) { getOwnerWithStore(c).Kill() },
		"new owner hangs": func(c *cluster) { getOwnerWithStore(c).SetPaused(true) },
		"old owner exits": func(c *cluster) { getOwnerWithoutStore(c).Kill() },
		"both owners exit": func(c *cluster) {
			getOwnerWithStore(c).Kill()
			getOwnerWithoutStore(c).Kill()
		},
	} {
		for _, delay := range []time.Duration{0, 20 * time.Millisecond} {
			for _, afterCount := range []int{0, 60} {
				t.Run(fmt.Sprintf("%s, delay %s, %d messages afterwards", name, delay, afterCount), func(t *testing.T) {
					c, sender, earlierMember := recoverBeyondPartition(t)
					c.GetExtraDelay = func(_, _ *process) time.Duration { return delay }
					c.Loop.RunFor(6 * time.Second)
					texts := sendNumberedData(c, sender, "earlier ", 100, 30*time.Millisecond)
					newcomer, earlierCount := c.NewClient(room), len(texts)
					newcomer.OnlyGateway = c.Gateways[1]
					for newcomer.Start(); !newcomer.IsAttached() && len(texts) < 2*earlierCount; {
						texts = append(texts, sendNumberedData(c, sender, fmt.Sprint("concurrent ", len(texts), " "), 1, 30*time.Millisecond)...)
					}
					const laterCount = 10
					texts = append(texts, sendNumberedData(c, sender, "later ", laterCount, 30*time.Millisecond)...)
					applyFault(c)
					texts = append(texts, sendNumberedData(c, sender, "after the fault ", afterCount, 100*time.Millisecond)...)
					healPartition(c)
					c.Loop.RunFor(40 * time.Second)
					count := min(max(len(newcomer.Data), laterCount+afterCount), len(texts)-earlierCount)
					checkDataTexts(t, texts[len(texts)-count:], newcomer)
					checkDataGapCount(t, 0, earlierMember, newcomer)
				})
			}
		}
	}
}
