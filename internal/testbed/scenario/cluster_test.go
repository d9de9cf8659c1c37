package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

// The cluster follows the rooms and faults that refer to it.
const regionalText = `duration: 20s
links: {good: {rtt: 20ms, down: {rate: 5Mbps}, up: {rate: 1Mbps}}}
rooms:
  - count: 600
    size: 8
    audience: 5
    screen_shares: 1
    links: good
    regions: {us-east: 60, eu: 40}
    spanning: 30%
faults:
  - {at: 1s, action: packet-loss, share: 25%, target: "region:eu"}
  - {at: 2s, action: rate-limit, rate: 25Mbps, target: "sfu:busiest"}
cluster:
  region_rtt: {us-east-eu: 90ms, in-eu: 140ms, us-east-in: 200ms}
  regions: {us-east: 3, eu: 2, in: 1}
  region_loss: 0.5%
  zones: 2
  zone_rtt: 4ms
  node_cores: 1.4
  machine: small-vm
`

func TestParseReadsRegionalKeys(t *testing.T) {
	const ms = time.Millisecond
	parsed := mustParse(t, regionalText)
	checkEqual(t, "cluster", Cluster{
		SFUNodes: 6, Gateways: 6, Zones: 2, ZoneRTT: 4 * ms, RegionLoss: 0.005, NodeCores: 1.4, HasSmallVMs: true,
		Regions: []Region{
			{"us-east", 3, []time.Duration{0, 90 * ms, 200 * ms}},
			{"eu", 2, []time.Duration{90 * ms, 0, 140 * ms}},
			{"in", 1, []time.Duration{200 * ms, 140 * ms, 0}},
		},
	}, parsed.Cluster)
	checkEqual(t, "faults", []Fault{
		{At: time.Second, Action: ActionPacketLoss, Target: "region:eu", Count: 1, Share: 0.25},
		{At: 2 * time.Second, Action: ActionRateLimit, Target: TargetBusiestSFU, Count: 1, Rate: 25 * bwe.Mbps},
	}, parsed.Faults)
	variant := strings.NewReplacer("\n", "\r\n", "region:eu", "Region: EU",
		"in-eu", "IN - EU", "eu: 40", "EU: 40").Replace(regionalText)
	checkEqual(t, "variant", parsed, mustParse(t, "\ufeff"+variant))
}

func TestRegionalErrorsNameLineAndKey(t *testing.T) {
	const roundTrips = "  region_rtt: {us-east-eu: 90ms, in-eu: 140ms, us-east-in: 200ms}\n"
	for _, test := range []struct{ old, replacement, expected string }{
		{"in-eu: 140ms, ", "", "line 15: cluster.region_rtt: the pair eu-in is missing"},
		{roundTrips, "", "line 15: cluster.regions: 3 regions need cluster.region_rtt"},
		{"in-eu:", "in-au:", `line 15: cluster.region_rtt.in-au: expected two different regions joined by '-', got "in-au"`},
		{"in-eu:", "eu-eu:", "line 15: cluster.region_rtt.eu-eu: expected two different regions"},
		{"140ms", "140ms, eu-in: 1ms", `line 15: cluster.region_rtt.eu-in: the pair "eu-in" is given twice`},
		{"140ms", "140", "line 15: cluster.region_rtt.in-eu: expected a duration"},
		{"140ms", "140s", "line 15: cluster.region_rtt.in-eu: expected at most 5s"},
		{"in: 1}", "in: 1, us: 1, east-eu: 1}", `line 15: cluster.region_rtt.us-east-eu: "us-east-eu" matches 2 pairs`},
		{"in: 1}", "in: 1, a/b: 1}", "line 16: cluster.regions.a/b: expected a region name"},
		{"{us-east: 3, eu: 2, in: 1}", "{us-east: 0, eu: 0, in: 0}",
			"line 16: cluster.regions: expected 1 to 10000 forwarding nodes"},
		{"{us-east: 3, eu: 2, in: 1}", "[us-east, eu, in]", "line 16: cluster.regions: expected a mapping"},
		{roundTrips + "  regions: {us-east: 3, eu: 2, in: 1}\n", "", "line 15: cluster.region_loss: needs at least 2 entries"},
		{"zones: 2", "zones: 1", "line 19: cluster.zone_rtt: 4ms needs cluster.zones of at least 2"},
		{"zones: 2", "zones: 2\n  gateways: 4", "line 19: cluster.gateways: cannot be combined with cluster.regions"},
		{"node_cores: 1.4", "node_cores: 0.001", "line 20: cluster.node_cores: expected 0 or at least 0.05"},
		{"node_cores: 1.4", "node_cores: 0", "line 21: cluster.machine: small-vm needs cluster.node_cores"},
		{"eu: 40", "au: 40", `line 9: rooms[0].regions.au: unknown region "au"; cluster.regions defines [us-east eu in]`},
		{"eu: 40", "eu: 0", "line 10: rooms[0].spanning: needs at least 2 regions"},
		{"audience: 5", "audience: 9", "line 6: rooms[0].audience: expected at most the room size of 8, got 9"},
		{"region:eu", "region:au", `line 12: faults[0].target: unknown region "au"`},
		{"region:eu", "eu", "line 12: faults[0].target: expected one of"},
		{"share: 25%", "share: 25%, count: 2", "line 12: faults[0].count: target region:eu is one region"},
		{"share: 25%, ", "", "line 12: faults[0].share: action packet-loss requires this key"},
		{"rate: 25Mbps", "rate: 0kbps", "line 13: faults[1].rate: expected more than 0"},
		{"action: rate-limit", "action: kill", "line 13: faults[1].rate: applies only to the action rate-limit"},
	} {
		_, err := Parse([]byte(strings.Replace(regionalText, test.old, test.replacement, 1)), "")
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q for %q: expected error %q, actual %v", test.replacement, test.old, test.expected, err)
		}
	}
}

func TestRegionsReplaceNodeCountWithWarning(t *testing.T) {
	parsed := mustParse(t, regionalText+"  sfu_nodes: 4\n")
	checkEqual(t, "SFUNodes", 6, parsed.Cluster.SFUNodes)
	checkEqual(t, "warnings", []string{"line 22: cluster.sfu_nodes: cluster.regions replaces this count"}, parsed.Warnings)
}

func TestRefuseClusterKeysAcceptsDefaultValues(t *testing.T) {
	parsed := mustParse(t, strings.Replace(regionalText, "zone_rtt: 4ms", "zone_rtt: 0ms", 1))
	checkEqual(t, "zone_rtt", nil, parsed.RefuseClusterKeys("unsupported", "zone_rtt"))
	checkEqual(t, "node_cores", "line 20: cluster.node_cores: unsupported",
		parsed.RefuseClusterKeys("unsupported", "zone_rtt", "node_cores").Error())
}

func TestServersAreDealtToRegionsAndZones(t *testing.T) {
	cluster := &mustParse(t, regionalText).Cluster
	listZones := func(count int, locate func(int) Location) (zones []string) {
		for index := range count {
			zones = append(zones, cluster.FormatZone(locate(index), 1))
		}
		return zones
	}
	checkEqual(t, "nodes", []string{"us-east-zone-1", "us-east-zone-2", "us-east-zone-1", "eu-zone-1", "eu-zone-2", "in-zone-1"},
		listZones(cluster.SFUNodes, cluster.LocateNode))
	checkEqual(t, "store members", []string{"us-east-zone-1", "eu-zone-1", "in-zone-1", "us-east-zone-2", "eu-zone-2"},
		listZones(cluster.GetStoreCount(), cluster.LocateInTurn))
	checkEqual(t, "path in a zone", Path{}, cluster.GetServerPath(Location{1, 1}, Location{1, 1}))
	checkEqual(t, "path between zones", Path{RoundTrip: 4 * time.Millisecond},
		cluster.GetServerPath(Location{1, 0}, Location{1, 1}))
	checkEqual(t, "path between regions", Path{140 * time.Millisecond, 0.005},
		cluster.GetServerPath(Location{1, 0}, Location{2, 0}))
	checkEqual(t, "gateways of an even member", []int{2, 5, 1, 4, 0, 3},
		cluster.ListGateways(&Participant{Index: 8, Region: 2}))
	checkEqual(t, "gateways of an odd member", []int{4, 1, 3, 0, 5, 2},
		cluster.ListGateways(&Participant{Index: 9, Region: 1}))
}

func TestMembersDrawRegionsByWeight(t *testing.T) {
	plan := mustBuildPlan(t, mustParse(t, regionalText))
	var memberShares [3]float64
	spanningShare := 0.0
	for _, room := range plan.Rooms {
		for _, member := range room.Members {
			memberShares[member.Region] += 1 / float64(len(plan.Participants))
		}
		if slices.ContainsFunc(room.Members, func(member *Participant) bool { return member.Region != room.Members[0].Region }) {
			spanningShare += 1 / float64(len(plan.Rooms))
		}
	}
	checkNear(t, "share of us-east", 0.6, memberShares[0], 0.05)
	checkNear(t, "share of in", 0, memberShares[2], 0)
	checkNear(t, "share of spanning rooms", 0.3, spanningShare, 0.05)
}

// A scenario with regions is thus comparable to the same one without.
func TestRegionsChangeNoOtherDraw(t *testing.T) {
	regional := mustParse(t, regionalText)
	local := mustParse(t, regionalText)
	local.Rooms[0].Regions = nil
	regionalPlan := mustBuildPlan(t, regional)
	for _, member := range regionalPlan.Participants {
		member.Region = 0
	}
	checkEqual(t, "first room", mustBuildPlan(t, local).Rooms[0], regionalPlan.Rooms[0])
}

func TestAudienceSendsNoMedia(t *testing.T) {
	for _, room := range mustBuildPlan(t, mustParse(t, regionalText)).Rooms[:20] {
		turnCount := 0
		for index, member := range room.Members {
			if isAudience := index >= 3; member.IsAudience != isAudience || member.HasCamera == isAudience ||
				isAudience && (member.HasScreen || member.HasMicrophone() || len(member.Speech) > 0) {
				t.Errorf("member %d: expected IsAudience %t and media only otherwise, actual %+v", index, isAudience, member)
			}
			turnCount += len(member.Speech)
		}
		if turnCount == 0 {
			t.Errorf("room %s has no speaker turn", room.Name)
		}
	}
}

func TestMembersOfOneGatewaySpreadOverTheOthers(t *testing.T) {
	cluster := Cluster{Regions: []Region{{RoundTrips: []time.Duration{0}}}}
	var memberCounts [5][5]int
	for index := range 1000 {
		gateways := cluster.SelectGateways(&Participant{Index: index}, make([]int, 5))
		memberCounts[gateways[0]][gateways[1]]++
	}
	for first, actual := range memberCounts {
		expected := [5]int{50, 50, 50, 50, 50}
		expected[first] = 0
		checkEqual(t, "members by their second gateway", expected, actual)
	}
}
