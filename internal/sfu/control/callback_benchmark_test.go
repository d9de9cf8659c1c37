package control_test

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var (
	callbackMemberCount = flag.Int("members", 10_000, "size of the room in BenchmarkLongestCallback")
	callbackHasMedia    = flag.Bool("media", true, "whether those members have media sessions")
)

// BenchmarkLongestCallback takes one large room through every operation. For each, it reports the longest real time
// for which one input, or the timers that are due together, hold a node's control loop.
// Run it with -benchtime 1x.
func BenchmarkLongestCallback(b *testing.B) {
	memberCount := *callbackMemberCount
	c := controltest.New(b, controltest.Options{NodeCount: 4, GatewayCount: 4, WorkerCount: 32, MaxParticipants: 8 * memberCount})
	var clients []*client
	var gatewayTime time.Duration
	measure := func(name string, duration time.Duration, start func()) {
		runtime.GC()
		var nodeTime time.Duration
		c.ObserveCallback = func(p *process, elapsed time.Duration) {
			if p.Node != nil {
				nodeTime = max(nodeTime, elapsed)
			} else {
				gatewayTime = max(gatewayTime, elapsed)
			}
		}
		start()
		c.Loop.RunFor(duration)
		b.ReportMetric(1000*nodeTime.Seconds(), "ms/"+name)
	}
	checkMemberCount := func(expected int) {
		b.Helper()
		if actual := len(c.ReadRoster(room).Members); actual != expected {
			b.Fatalf("the room has %d members, expected %d", actual, expected)
		}
	}
	waitUntilProtected := func() {
		if *callbackHasMedia {
			for range 60 {
				c.Loop.RunFor(time.Second)
				if status, _ := c.ListOwners(room)[0].FindRoom(room); status.ProtectedCount == memberCount && len(c.ListStandbys(room)) == 2 {
					return
				}
			}
			b.Fatal("the members are not protected after a minute")
		}
	}
	fill := func() {
		clients = nil
		for index := range memberCount {
			member := c.NewClient(room)
			member.IgnoresRoster, member.Join.IsSignallingOnly = true, !*callbackHasMedia
			member.Join.AcceptsBeacon = true
			clients = append(clients, member.Start())
			if index%100 == 99 {
				c.Loop.RunFor(50 * time.Millisecond)
			}
		}
		waitUntilProtected()
	}
	restrict := func(operation string) {
		if code := runOperation(c, operation, clients[0]); code != "" {
			b.Fatalf("the code of %s is %q, expected none", operation, code)
		}
	}

	measure("fill", time.Second, fill)
	measure("members", time.Second, func() {
		target := c.Gateways[0]
		target.Run(func() { target.Gateway.ListMembers(room, func([]protocol.Member, *protocol.Error) {}) })
	})
	measure("status", time.Second, func() {
		owner, _ := c.GetRoles(room)
		owner.Run(func() { owner.Node.GetStatus() })
	})
	measure("mute", time.Second, func() { restrict("mute") })
	measure("gateway-loss", 3*time.Second, c.Gateways[0].Restart)
	measure("resume", 5*time.Second, func() {
		for _, member := range clients {
			member.Disconnect()
		}
	})
	measure("appointment", 25*time.Second, func() { c.ListStandbys(room)[0].Restart() })
	measure("takeover", 25*time.Second, func() { c.ListOwners(room)[0].Restart() })
	waitUntilProtected()
	measure("drain", 25*time.Second, func() {
		owner, _ := c.GetRoles(room)
		isDrained := false
		owner.Run(func() { owner.Node.Drain(func() { isDrained = true }) })
		c.WaitUntil(2*time.Minute, "the drain is done", func() bool { return isDrained })
		owner.Restart()
	})
	measure("store-loss", 10*time.Second, func() { loseStore(c, memstore.New()) })
	checkMemberCount(memberCount)
	measure("recovery", 10*time.Second, func() { restartAllNodes(c) })
	checkMemberCount(memberCount)
	measure("timeouts", 45*time.Second, func() {
		for _, member := range clients {
			member.IsOffline = true
			member.Disconnect()
		}
	})
	checkMemberCount(0)
	measure("refill", time.Second, fill)
	measure("end", 10*time.Second, func() { restrict("end") })
	b.ReportMetric(1000*gatewayTime.Seconds(), "ms/any-gateway")
	if slices.ContainsFunc(clients, func(member *client) bool { return !member.HasLeft }) {
		b.Fatal("a member has not been told of the end")
	}
}
