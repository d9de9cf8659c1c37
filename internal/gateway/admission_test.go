package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestMembersGetInBeforeNewcomersAtEveryLimit(t *testing.T) {
	for resource, test := range map[string]struct {
		options       controltest.Options
		cpuPerSession float64
	}{
		"10 connections":    {options: controltest.Options{MaxConnections: 10}},
		"participant limit": {options: controltest.Options{MaxParticipants: 20}},
		"CPU":               {cpuPerSession: 0.04},
		"egress":            {options: controltest.Options{EgressLimit: 10 * bwe.Mbps}},
	} {
		t.Run(resource, func(t *testing.T) {
			test.options.NodeCount = 1
			c := controltest.New(t, test.options)
			var members, newcomers []*controltest.Client
			for range 20 {
				members = append(members, c.NewClient(room).Start())
			}
			c.Nodes[0].Workers.CPUPerSession = test.cpuPerSession
			c.Loop.RunFor(10 * time.Second)
			for range 30 {
				newcomers = append(newcomers, c.NewClient(room).Start())
			}
			c.WaitUntil(10*time.Second, "the last newcomer is refused", func() bool {
				return slices.ContainsFunc(newcomers[29].Errors, func(err protocol.Error) bool {
					return err.Code == protocol.ErrorNoCapacity && strings.Contains(err.Message, resource)
				})
			})
			var refusalCount uint64
			for _, gateway := range c.Gateways {
				refusalCount += gateway.Gateway.GetStatus().ErrorCounts[protocol.ErrorNoCapacity]
			}
			if refusalCount == 0 {
				t.Error("the gateways counted no refusal")
			}

			// The newcomers take every free connection before the members return.
			for _, member := range members {
				member.IsOffline = true
			}
			c.Gateways[0].Restart()
			c.Loop.RunFor(3 * time.Second)
			for _, member := range members {
				member.IsOffline = false
			}
			c.Loop.RunFor(2 * time.Second)
			c.Nodes[0].Restart()
			c.Loop.RunFor(40 * time.Second)
			c.CheckRosters(members...)
			for _, member := range members {
				if member.HasLeft || member.GetMediaNode() == nil {
					t.Fatalf("%s lost its call: errors %v", member.Claims.Identity, member.Errors)
				}
			}
		})
	}
}

func TestSilentConnectionsDisplaceNoMember(t *testing.T) {
	c := controltest.New(t, controltest.Options{GatewayCount: 1, MaxConnections: 10})
	members := c.StartRoom(room, 2)
	c.Gateways[0].Restart()
	for range 3000 {
		c.Dial(c.Gateways[0])
	}
	members[0].SendData("text")
	c.WaitUntil(time.Second, "both members resume", func() bool { return len(members[1].Data) == 1 })
	if count := c.Gateways[0].Gateway.GetStatus().ConnectionCount; count > 1026 {
		t.Fatalf("the gateway has %d connections, expected at most 1024 silent ones and 2 members", count)
	}
}

func TestJoinBeyondTheConnectionLimitIsRefused(t *testing.T) {
	const maxConnections = 3
	c := controltest.New(t, controltest.Options{GatewayCount: 1, MaxConnections: maxConnections})
	members := c.StartRoom(room, maxConnections)
	for _, member := range members {
		if len(member.Errors) > 0 {
			t.Fatalf("%s received %v within the limit, expected no error", member.Claims.Identity, member.Errors)
		}
	}
	newcomer := c.NewClient(room).Start()
	c.Loop.RunFor(5 * time.Second)
	if newcomer.MemberID != 0 || len(newcomer.Errors) == 0 || newcomer.Errors[0].Code != protocol.ErrorNoCapacity || newcomer.Errors[0].RetryAfterMillis == 0 {
		t.Fatalf("the newcomer is member %d with errors %v, expected no-capacity with retryAfterMs", newcomer.MemberID, newcomer.Errors)
	}
	members[0].SendData("text")
	c.WaitUntil(time.Second, "the members still exchange messages", func() bool { return len(members[1].Data) == 1 })
	members[0].Leave()
	c.WaitUntil(5*time.Second, "the newcomer takes the free connection", newcomer.IsAttached)
}

func TestFullGatewayAcceptsRetryOfCommittedJoin(t *testing.T) {
	c := controltest.New(t, controltest.Options{GatewayCount: 1, MaxConnections: 1})
	committedJoin, refusedJoin := newJoin(c, "ada", "committed"), newJoin(c, "bob", "refused")
	expectedID := checkJoined(t, sendFirstMessage(c, committedJoin)).MemberID
	committedJoin.Join.Attempt, refusedJoin.Join.Attempt = 2, 2
	if actualID := checkJoined(t, sendFirstMessage(c, committedJoin)).MemberID; actualID != expectedID {
		t.Fatalf("the retry got member ID %d, expected %d", actualID, expectedID)
	}
	socket := sendFirstMessage(c, refusedJoin)
	c.Loop.RunFor(50 * time.Millisecond)
	checkError(t, socket, protocol.ErrorNoCapacity, "1 connections", true)
}

func TestFullGatewayDelaysOnlyRepeatedJoins(t *testing.T) {
	c := controltest.New(t, controltest.Options{GatewayCount: 1, MaxConnections: 1})
	c.StartRoom(room, 1)
	newcomer := c.NewClient(room).Start()
	c.WaitUntil(10*time.Second, "the newcomer has 5 refusals", func() bool { return len(newcomer.Errors) >= 5 })
	for index, expectedMillis := range []int64{10, 10, 10, 1000, 1000} {
		if err := newcomer.Errors[index]; err.Code != protocol.ErrorNoCapacity || err.RetryAfterMillis != expectedMillis {
			t.Errorf("attempt %d got %+v, expected no-capacity with retryAfterMs %d", index+1, err, expectedMillis)
		}
	}
}
