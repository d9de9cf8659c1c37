package moderation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// BenchmarkTownHall has 30 listed members and an audience join over a minute, on small nodes in three regions.
// It reports the mean signalling and the control loops' real time for each member, and the simulated times until a
// member has media and until a message has reached everyone. Run it with -benchtime 1x.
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
	c := controltest.New(b, controltest.Options{
		NodeCount: 72, GatewayCount: 12, ZoneCount: 3, WorkerCount: 2, EgressLimit: 1000 * bwe.Mbps, Regions: []string{"us", "eu", "in"},
		RegionRoundTrips: map[[2]string]time.Duration{
			{"us", "eu"}: 90 * time.Millisecond, {"eu", "in"}: 140 * time.Millisecond, {"us", "in"}: 200 * time.Millisecond,
		},
	})
	c.Loop.RunFor(10 * time.Second)
	var nodeTime time.Duration
	c.ObserveCallback = func(p *controltest.Process, elapsed time.Duration) {
		if p.Node != nil {
			nodeTime += elapsed
		}
	}
	regions := slices.Concat(slices.Repeat([]string{"us"}, 9), slices.Repeat([]string{"eu"}, 7), slices.Repeat([]string{"in"}, 4))
	var clients []*client
	var mediaDelays []time.Duration
	for index := range memberCount {
		member, startTime := c.NewClient(room), c.Loop.Now()
		member.Claims.SizeHint, member.Claims.Region, member.Join.AcceptsBeacon = memberCount, regions[index%len(regions)], true
		if index >= listedCount {
			member.Claims.IsAudience, member.Claims.Rights.CanPublish = usesRole, false
		}
		clients = append(clients, member.Start())
		var timer *eventloop.Timer
		timer = c.Loop.RunEvery(50*time.Millisecond, func() {
			if member.GetMediaNode() != nil {
				mediaDelays = append(mediaDelays, c.Loop.Now().Sub(startTime))
				timer.Stop()
			}
		})
		c.Loop.RunFor(joinDuration / time.Duration(memberCount))
	}
	if c.Loop.RunFor(5 * time.Second); len(mediaDelays) < memberCount {
		b.Fatalf("%d members have media, expected %d", len(mediaDelays), memberCount)
	}
	slices.Sort(mediaDelays)
	b.ReportMetric(1000*mediaDelays[memberCount*99/100].Seconds(), "media-p99-ms")
	var receivedBytes int
	for _, member := range clients {
		receivedBytes += member.ReceivedBytes
	}
	b.ReportMetric(float64(receivedBytes)/1000/float64(memberCount), "kB/member")
	b.ReportMetric(1000*nodeTime.Seconds()/float64(memberCount), "node-ms/member")

	sendTime := c.Loop.Now()
	clients[0].SendData("welcome")
	c.WaitUntil(5*time.Second, "every member has the message", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return len(member.Data) == 0 })
	})
	b.ReportMetric(1000*c.Loop.Now().Sub(sendTime).Seconds(), "message-ms")
	if usesRole && clients[0].Audience != (protocol.Audience{Count: memberCount - listedCount}) {
		b.Fatalf("the counts are %+v, expected %d members", clients[0].Audience, memberCount-listedCount)
	}
}
