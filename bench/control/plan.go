package main

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
)

const (
	roomSize      = 6
	phaseDuration = 10 * time.Second
	settleTime    = 5 * time.Second
	// requestCount is the number of mutes, and of removals, in each of requestPhases.
	requestCount = 200

	// The offsets count from the first join of a chat room.
	chatOffset      = phaseDuration + settleTime
	surgeOffset     = chatOffset + phaseDuration
	healthyOffset   = surgeOffset + phaseDuration + settleTime
	nodeFaultOffset = healthyOffset + phaseDuration + time.Second
)

// The names of the phases, which are part of the names of measurements.
const (
	quietPhase    = "without the surge"
	surgePhase    = "during the surge"
	healthyPhase  = "on a healthy cluster"
	failoverPhase = "after the node's failure"
	nodeDownPhase = "with a node down"
)

var requestPhases = []string{healthyPhase, failoverPhase, nodeDownPhase}

// plan is what a generator needs. The load is open-loop: each latency counts from the scheduled time.
type plan struct {
	StartTime              time.Time
	JoinCount, MessageRate int
	DownDuration           time.Duration
	ShardIndex, ShardCount int
	GatewayURLs            []string
	TokenKeyFile           string
}

func newPlan(o options, cluster *devcluster.Cluster) plan {
	return plan{
		StartTime: time.Now().Add(settleTime), JoinCount: o.joinCount, MessageRate: o.messageRate, DownDuration: o.downDuration,
		ShardCount: o.shardCount, GatewayURLs: cluster.GatewayURLs, TokenKeyFile: cluster.TokenKeyFile,
	}
}

func (p *plan) getTime(offset time.Duration) time.Time { return p.StartTime.Add(offset) }

func (p *plan) getChatEndOffset() time.Duration {
	return nodeFaultOffset + p.DownDuration + phaseDuration
}

func (p *plan) getEndOffset() time.Duration { return p.getChatEndOffset() + settleTime }

func (p *plan) getSurgeRoomCount() int { return (p.JoinCount + roomSize - 1) / roomSize }

func (p *plan) getPhase(offset time.Duration) string {
	switch {
	case offset < surgeOffset:
		return quietPhase
	case offset < healthyOffset:
		return surgePhase
	case offset < nodeFaultOffset:
		return healthyPhase
	case offset < nodeFaultOffset+p.DownDuration:
		return failoverPhase
	default:
		return nodeDownPhase
	}
}

func getSurgeRoom(index int) string { return fmt.Sprint("surge-", index) }

func getIdentity(seat int) string { return fmt.Sprint("member-", seat) }
