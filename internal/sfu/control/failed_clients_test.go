package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// joinBlockedClients adds a client that cannot reach node to each of roomCount of its rooms.
func joinBlockedClients(c *cluster, node *process, roomCount int) {
	for _, owned := range node.Node.GetStatus().OwnedRooms[:roomCount] {
		node.BlockedClients = append(node.BlockedClients, c.NewClient(owned.Name).Start())
	}
	c.Loop.RunFor(5 * time.Second)
	for _, blocked := range node.BlockedClients {
		blocked.RequestRejoin()
	}
}

func TestFewFailedClientsDoNotEmptyABusyNode(t *testing.T) {
	t.Parallel()
	c, _ := startLoadedCluster(t, controltest.Options{NodeCount: 4}, 50)
	node := c.Nodes[0]
	previousCount := node.Node.GetStatus().Load.ParticipantCount
	joinBlockedClients(c, node, 3)
	checkReadinessHolds(t, c, 10*time.Second, true, c.Nodes...)
	waitForMedia(t, c, time.Second, node.BlockedClients)
	if count := node.Node.GetStatus().Load.ParticipantCount; count != previousCount-3*restartRoomSize {
		t.Errorf("expected only the 3 rooms to leave the %d participants, actual %d remain", previousCount, count)
	}
}

func TestRoomsWithMediaLeaveAnUnreachableNodeOnlyForFreeCapacity(t *testing.T) {
	t.Parallel()
	c, _ := startLoadedCluster(t, controltest.Options{NodeCount: 4}, 65)
	node := c.Nodes[0]
	for _, peer := range c.Nodes[1:] {
		peer.Workers.CPUPerSession = 0.85 / 110
	}
	c.Loop.RunFor(5 * time.Second)
	joinBlockedClients(c, node, 12)
	previousCount := node.Node.GetStatus().Load.ParticipantCount
	c.WaitUntil(10*time.Second, "the node has a media fault", func() bool { return node.Node.GetStatus().Load.HasMediaFault })
	c.Loop.RunFor(5 * time.Second)
	if counts := listParticipantCounts(c); slices.Max(counts[1:]) > 110 {
		t.Errorf("expected the node to keep most of its %d participants, actual counts %v", previousCount, counts)
	}
}
