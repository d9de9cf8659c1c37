package control_test

import (
	"slices"
	"testing"
	"time"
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

// joinBesideSilentOwner admits a member after the wait for the old owner has ended. That owner then echoes, and applyFault runs before the partition ends.
func joinBesideSilentOwner(t *testing.T, applyFault func(*cluster)) *client {
	c, sender, _ := recoverBeyondPartition(t)
	c.Loop.RunFor(35 * time.Second)
	newcomer, _ := joinBeforeOldOwnerEchoes(t, c, sender)
	applyFault(c)
	c.Loop.RunFor(2 * time.Second)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	return newcomer
}

func checkGapForSilentOwner(t *testing.T, applyFault func(*cluster)) {
	checkDataGapCount(t, 1, joinBesideSilentOwner(t, applyFault))
}

func TestNewcomerGetsAGapForASilentOwnersMessages(t *testing.T) {
	checkGapForSilentOwner(t, func(*cluster) {})
}

func TestNewcomerGetsAGapForASilentOwnersMessagesAfterATakeover(t *testing.T) {
	checkGapForSilentOwner(t, func(c *cluster) { getOwnerWithStore(c).Kill() })
}

func TestNewcomerGetsAGapForASilentOwnersMessagesAfterADrain(t *testing.T) {
	checkGapForSilentOwner(t, func(c *cluster) {
		owner := getOwnerWithStore(c)
		owner.Run(func() { owner.Node.Drain(func() {}) })
		c.WaitUntil(20*time.Second, "the room has moved", func() bool { return !slices.Contains(c.ListOwners(room), owner) })
	})
}

func TestNewcomerGetsAGapForASilentOwnerThatHasRestarted(t *testing.T) {
	newcomer := joinBesideSilentOwner(t, func(c *cluster) {
		for _, node := range c.Nodes {
			if node.IsStoreBlocked {
				node.Restart()
			}
		}
	})
	if count := len(newcomer.DataGaps); count < 1 || count > 3 {
		t.Fatalf("the newcomer was told of %d gaps, expected at least 1, and at most 1 for each of the 3 holders", count)
	}
}

func TestNewcomerGetsAGapForSilentHoldersThatNeverReturn(t *testing.T) {
	checkGapForSilentOwner(t, func(c *cluster) {
		for _, node := range c.Nodes {
			if node.IsStoreBlocked {
				node.Kill()
			}
		}
	})
}

func TestAnsweredHolderCausesNoGapAtALaterTakeover(t *testing.T) {
	c, sender, _ := recoverBeyondPartition(t)
	c.Loop.RunFor(35 * time.Second)
	newcomer, _ := joinBeforeOldOwnerEchoes(t, c, sender)
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	getOwnerWithStore(c).Kill()
	c.Loop.RunFor(10 * time.Second)
	checkDataGapCount(t, 1, newcomer)
}

func TestNewcomerGetsAGapIfTheSilentHoldersGatewayNeverReturns(t *testing.T) {
	for _, killsOwner := range []bool{false, true} {
		var c *cluster
		newcomer := joinBesideSilentOwner(t, func(faultedCluster *cluster) {
			c = faultedCluster
			for _, p := range slices.Concat(c.Nodes, c.Gateways) {
				if p.IsStoreBlocked {
					p.Kill()
				}
			}
			if killsOwner {
				getOwnerWithStore(c).Kill()
			}
		})
		// The fault was 12 s ago.
		c.Loop.RunFor(33 * time.Second)
		checkDataGapCount(t, 1, newcomer)
		c.Loop.RunFor(2 * time.Minute)
		checkDataGapCount(t, 1, newcomer)
	}
}
