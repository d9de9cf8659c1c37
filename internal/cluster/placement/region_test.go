package placement

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func handleReply(d *Distances, now time.Duration, region string, roundTrip time.Duration, reported ...wire.RegionRoundTrip) {
	d.HandleReply(eventloop.Time(now), region, &wire.HeartbeatReply{SendTime: eventloop.Time(now - roundTrip), RegionRoundTrips: reported})
}

func TestChooseRegion(t *testing.T) {
	d := NewDistances("us")
	handleReply(d, time.Second, "eu", 90*time.Millisecond, wire.RegionRoundTrip{Region: "in", RoundTrip: 140 * time.Millisecond})
	handleReply(d, time.Second, "in", 200*time.Millisecond)
	handleReply(d, time.Second, "ca", 8*time.Millisecond)
	for _, test := range []struct {
		members           MemberRegions
		current, expected string
	}{
		{MemberRegions{"in": 2}, "us", "in"},
		{MemberRegions{"us": 1, "eu": 1}, "eu", "eu"},
		{MemberRegions{"us": 1, "eu": 2}, "us", "eu"},
		{MemberRegions{"us": 1, "in": 1}, "us", "eu"},
		{MemberRegions{"us": 10, "eu": 11}, "us", "us"},
		{MemberRegions{"ca": 5}, "us", "us"},
		{MemberRegions{"": 9, "eu": 1}, "us", "eu"},
		{MemberRegions{}, "in", "in"},
	} {
		if actual := d.ChooseRegion(test.members, test.current, []string{"us", "eu", "in", "ca"}); actual != test.expected {
			t.Errorf("ChooseRegion(%v, %s): expected %s, actual %s", test.members, test.current, test.expected, actual)
		}
	}
}

func TestDistanceIgnoresLateRepliesAndFollowsANewRoute(t *testing.T) {
	d := NewDistances("us")
	for _, step := range []struct{ now, sample, expected time.Duration }{
		{time.Second, 270 * time.Millisecond, 270 * time.Millisecond},
		{2 * time.Second, 90 * time.Millisecond, 90 * time.Millisecond},
		{time.Minute, 45 * time.Second, 90 * time.Millisecond},
		{time.Minute + time.Second, 120 * time.Millisecond, 90 * time.Millisecond},
		{2 * time.Minute, 120 * time.Millisecond, 120 * time.Millisecond},
	} {
		handleReply(d, step.now, "eu", step.sample)
		if actual := d.GetRoundTrip("eu", "us"); actual != step.expected {
			t.Errorf("round trip at %s: expected %s, actual %s", step.now, step.expected, actual)
		}
	}
}
