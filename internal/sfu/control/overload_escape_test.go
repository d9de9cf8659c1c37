package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// A node with slow cores inherits rooms, and is over its capacity of 60. No peer has 30% fewer participants.
func TestSlowNodeMovesItsExcessAfterATakeover(t *testing.T) {
	t.Parallel()
	// With a backlog, the ICE restarts that follow the takeover take over 10 s.
	for name, backlog := range map[string]time.Duration{"without a backlog": 0, "with a backlog": time.Second} {
		t.Run(name, func(t *testing.T) {
			c, clients := startLoadedCluster(t, controltest.Options{NodeCount: 5, WorkerCount: 1}, 50)
			slow := c.Nodes[0]
			slow.Workers.CPUPerSession, slow.Workers.Backlog = 0.85/60, backlog
			ownCount := slow.Node.GetStatus().Load.ParticipantCount
			c.Nodes[1].Kill()
			c.WaitUntil(time.Second, "the slow node has inherited rooms", func() bool {
				return slow.Node.GetStatus().Load.ParticipantCount >= ownCount+10
			})
			c.WaitUntil(13*time.Second, "the slow node has moved as many", func() bool {
				return slow.Node.GetStatus().Load.ParticipantCount <= ownCount
			})
			waitForMedia(t, c, time.Second, clients, c.Nodes[1])
			checkSessionCount(t, clients, 1)
		})
	}
}
