package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestEachStandbyConvertsAReplicasArrivalTimeToItsOwnClock(t *testing.T) {
	t.Parallel()
	const maxDelay = 20 * time.Millisecond
	c := controltest.New(t, controltest.Options{NodeCount: 3})
	skews := map[*process]time.Duration{}
	for index, node := range c.Nodes {
		skews[node] = time.Duration(index) * time.Minute
		node.StepClock(skews[node])
		node.Restart()
	}
	c.Loop.RunFor(5 * time.Second)
	member := c.StartRoom(room, 2)[0]
	owner, arrivalTime := c.ListOwners(room)[0], c.Loop.Now()
	replica := &mediaplane.Replica{KeyingMaterial: []byte{1}}
	replica.Media.LatestArrivalTime = arrivalTime.Add(skews[owner])
	owner.Workers.EmitReplica(member, replica)
	c.Loop.RunFor(6 * time.Second)
	for rank, standby := range c.ListStandbys(room)[:2] {
		actual := standby.Workers.GetReplica(member).Media.LatestArrivalTime
		if delay := actual.Sub(arrivalTime.Add(skews[standby])); delay < 0 || delay > maxDelay {
			t.Errorf("standby %d: expected a LatestArrivalTime that is late by at most %v, actual %v", rank, maxDelay, delay)
		}
	}
}
