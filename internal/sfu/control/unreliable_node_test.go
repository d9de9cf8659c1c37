package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

const takeoverPauseDuration = 700 * time.Millisecond

// startClusterWithUnreliableNode returns 10 s after a pause has emptied Nodes[0]. The cluster uses 40% of its
// capacity, and each of the other two nodes reserves the rest of its own for the other's failure.
func startClusterWithUnreliableNode(t *testing.T) (*cluster, []*client) {
	t.Helper()
	c, clients := startLoadedCluster(t, controltest.Options{}, 40)
	pauseNode(c, c.Nodes[0], takeoverPauseDuration)
	c.Loop.RunFor(10 * time.Second)
	if status := c.Nodes[0].Node.GetStatus(); !status.IsReady || status.ParticipantCount != 0 {
		t.Fatalf("the paused node has IsReady %t and ParticipantCount %d, expected true and 0", status.IsReady, status.ParticipantCount)
	}
	return c, clients
}

// joinExistingRooms starts a client in each of four rooms. Each retries until its token expires, after a minute.
func joinExistingRooms(c *cluster) (clients []*client) {
	for index := range 4 {
		clients = append(clients, c.NewClient(fmt.Sprint(index)).Start())
	}
	return clients
}

func TestExistingRoomAdmitsMemberBesideANodeThatHasPausedOnce(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithUnreliableNode(t)
	waitForMedia(t, c, 20*time.Second, joinExistingRooms(c))
}

func TestCrashOverloadsNoPeerBesideANodeThatHasPausedOnce(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithUnreliableNode(t)
	c.Nodes[1].Kill()
	c.Loop.RunFor(20 * time.Second)
	if counts := listParticipantCounts(c); slices.Max(counts) > restartCapacity {
		t.Fatalf("participant counts are %v, expected at most %d", counts, restartCapacity)
	}
}

// Both further pauses fall within the two minutes for which the node reports IsUnreliable.
func TestRefusedJoinsMoveNoCallToANodeThatPausesRepeatedly(t *testing.T) {
	t.Parallel()
	c, clients := startClusterWithUnreliableNode(t)
	takeoverCount := c.CountTakeovers()
	for range 2 {
		joinExistingRooms(c)
		c.Loop.RunFor(45 * time.Second)
		pauseNode(c, c.Nodes[0], takeoverPauseDuration)
	}
	c.Loop.RunFor(time.Second)
	checkTakeoverCount(t, c, takeoverCount)
	checkSessionCount(t, clients, 1)
}

func TestExistingRoomAdmitsMemberTwoMinutesAfterANodeHasPaused(t *testing.T) {
	t.Parallel()
	c, clients := startClusterWithUnreliableNode(t)
	c.Loop.RunFor(110 * time.Second)
	waitForMedia(t, c, 10*time.Second, joinExistingRooms(c))
	checkSessionCount(t, clients, 1)
}

// sumStandbyEpochs rises with each appointment of a standby.
func sumStandbyEpochs(c *cluster) (sum int) {
	for _, node := range c.Nodes {
		for _, standbyRoom := range node.Node.GetStatus().StandbyRooms {
			sum += int(standbyRoom.Epoch)
		}
	}
	return sum
}

func TestUnreliableNodeKeepsOnlyTheStandbyDutyThatItsPeersCannotCarry(t *testing.T) {
	t.Parallel()
	c, _ := startClusterWithUnreliableNode(t)
	expectedSum := sumStandbyEpochs(c)
	c.Loop.RunFor(30 * time.Second)
	pauseNode(c, c.Nodes[0], takeoverPauseDuration)
	c.Loop.RunFor(30 * time.Second)
	if sum := sumStandbyEpochs(c); sum != expectedSum {
		t.Errorf("the sum of the standbys' epochs is %d, expected %d as before", sum, expectedSum)
	}
	// Of an owner's 90 participants, its healthy peer carries 44.
	if count := c.Nodes[0].Node.GetStatus().Load.InheritedCount; count != 46 {
		t.Errorf("the unreliable node has InheritedCount %d, expected 46", count)
	}
}

func TestUnreliableNodeThatReachesNoClientGetsNoStandbyDuty(t *testing.T) {
	t.Parallel()
	c, _ := startLoadedCluster(t, controltest.Options{}, 40)
	c.Nodes[0].IsMediaBlocked = true
	pauseNode(c, c.Nodes[0], takeoverPauseDuration)
	c.Loop.RunFor(30 * time.Second)
	if count := c.Nodes[0].Node.GetStatus().Load.InheritedCount; count != 0 {
		t.Errorf("the node without a media path has InheritedCount %d, expected 0", count)
	}
}

func TestPauseOfAnUnreliableNodeAfterACrashCausesNoRejoin(t *testing.T) {
	t.Parallel()
	c, clients := startClusterWithUnreliableNode(t)
	c.Nodes[1].Kill()
	c.Loop.RunFor(20 * time.Second)
	pauseNode(c, c.Nodes[0], takeoverPauseDuration)
	waitForMedia(t, c, time.Second, clients)
	checkSessionCount(t, clients, 1)
}

func TestExistingRoomsAdmitMembersBesideAPausedNodeOfAnOwnersZone(t *testing.T) {
	t.Parallel()
	c, _ := startLoadedCluster(t, controltest.Options{NodeCount: 4, ZoneCount: 2}, 55)
	pauseNode(c, c.Nodes[0], takeoverPauseDuration)
	c.Loop.RunFor(10 * time.Second)
	waitForMedia(t, c, 20*time.Second, joinExistingRooms(c))
}
