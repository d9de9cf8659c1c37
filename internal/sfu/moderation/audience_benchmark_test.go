package moderation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// BenchmarkTownHall has 30 listed members and an audience join over a minute, in sections of 250. It reports the
// signalling of the audience's first member, the control loops' real time for each member, and the simulated time
// until a message has reached everyone. Run it with -benchtime 1x.
func BenchmarkTownHall(b *testing.B) {
	for _, size := range []struct {
		memberCount int
		usesRole    bool
	}{{1000, false}, {1000, true}, {10_000, true}} {
		b.Run(fmt.Sprintf("members=%d/role=%t", size.memberCount, size.usesRole), func(b *testing.B) { measureTownHall(b, size.memberCount, size.usesRole) })
	}
}

func measureTownHall(b *testing.B, memberCount int, usesRole bool) {
	const listedCount, joinDuration = 30, time.Minute
	c := controltest.New(b, controltest.Options{NodeCount: 12, GatewayCount: 4, WorkerCount: 32, MaxParticipants: 8 * memberCount, SectionSize: 250})
	var nodeTime, gatewayTime time.Duration
	c.ObserveCallback = func(p *controltest.Process, elapsed time.Duration) {
		if p.Node != nil {
			nodeTime += elapsed
		} else {
			gatewayTime += elapsed
		}
	}
	var clients []*client
	for index := range memberCount {
		member := c.NewClient(room)
		if member.Claims.SizeHint = memberCount; index >= listedCount {
			member.Claims.IsAudience, member.Claims.Rights.CanPublish = usesRole, false
		}
		clients = append(clients, member.Start())
		c.Loop.RunFor(joinDuration / time.Duration(memberCount))
	}
	c.WaitUntil(3*time.Second, "every member has media", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return member.GetMediaNode() == nil })
	})
	b.ReportMetric(float64(clients[listedCount].ReceivedBytes)/1000, "kB/first-member")
	b.ReportMetric(float64(clients[memberCount-1].ReceivedBytes)/1000, "kB/last-member")
	b.ReportMetric(1000*nodeTime.Seconds()/float64(memberCount), "node-ms/member")
	b.ReportMetric(1000*gatewayTime.Seconds()/float64(memberCount), "gateway-ms/member")

	sendTime := c.Loop.Now()
	clients[0].SendData("welcome")
	c.WaitUntil(5*time.Second, "every member has the message", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return len(member.Data) == 0 })
	})
	b.ReportMetric(1000*c.Loop.Now().Sub(sendTime).Seconds(), "message-ms")
	if c.Loop.RunFor(2 * time.Second); usesRole && clients[0].Audience != (protocol.Audience{Count: memberCount - listedCount}) {
		b.Fatalf("the counts are %+v, expected %d members", clients[0].Audience, memberCount-listedCount)
	}
}
