package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func getOwnerWithStore(c *cluster) *process {
	return slices.DeleteFunc(c.ListOwners(room), func(p *process) bool { return p.IsStoreBlocked })[0]
}

func TestSecondRecoveryFetchesTheFirstOwnersLog(t *testing.T) {
	c, sender, receiver := recoverBeyondPartition(t)
	expected := append([]string{"before the partition 0"}, sendNumberedData(c, sender, "during ", 3, 100*time.Millisecond)...)
	for _, node := range c.Nodes {
		if !node.IsStoreBlocked {
			node.Restart()
		}
	}
	c.Loop.RunFor(3 * time.Second)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	checkDataTexts(t, expected, receiver)
	checkDataGapCount(t, 0, receiver)
}

// checkGapForSilentOwner admits a member after the wait for the old owner has ended. That owner then echoes, and applyFault runs before the partition ends.
func checkGapForSilentOwner(t *testing.T, applyFault func(*cluster)) {
	c, sender, _ := recoverBeyondPartition(t)
	c.Loop.RunFor(35 * time.Second)
	newcomer, _ := joinBeforeOldOwnerEchoes(t, c, sender)
	applyFault(c)
	c.Loop.RunFor(2 * time.Second)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	checkDataGapCount(t, 1, newcomer)
}

func TestNewcomerGetsAGapForASilentOwnersMessages(t *testing.T) {
	checkGapForSilentOwner(t, func(*cluster) {})
}

func TestNewcomerGetsAGapForASilentOwnersMessagesAfterATakeover(t *testing.T) {
	expectedfailure.Mark(t, "only the owner that has ended the wait for a silent owner keeps asking it")
	checkGapForSilentOwner(t, func(c *cluster) { getOwnerWithStore(c).Kill() })
}
