package load

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestShardsPartitionRoomsEvenly(t *testing.T) {
	loaded, err := scenario.Load("../../../scenarios/peak.yaml")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := loaded.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	for _, texts := range [][]string{{"0/3", "1/3", "2/3"}, {"1/3", "2/3", "3/3"}} {
		var indexes, memberCounts []int
		for _, text := range texts {
			var shard Shard
			if err := shard.Set(text); err != nil {
				t.Fatal(err)
			}
			memberCount := 0
			for _, room := range shard.selectRooms(plan) {
				indexes, memberCount = append(indexes, room.Index), memberCount+room.Size
			}
			memberCounts = append(memberCounts, memberCount)
		}
		slices.Sort(indexes)
		if len(indexes) != len(plan.Rooms) || len(slices.Compact(indexes)) != len(plan.Rooms) {
			t.Errorf("shards %v select %d rooms, expected each of %d once", texts, len(indexes), len(plan.Rooms))
		}
		if slices.Max(memberCounts)-slices.Min(memberCounts) > 30 {
			t.Errorf("shards %v have %v members, expected a difference of at most the largest room", texts, memberCounts)
		}
	}
}

func FuzzParseOptions(f *testing.F) {
	for _, seed := range []string{"2/8", "40s", "1799228000.5", "2027-01-06T09:00:00Z", "NaN", "-1/0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var shard Shard
		if shard.Set(text) == nil && (shard.Index < 0 || shard.Index >= shard.Count || shard.Count > maxShardCount) {
			t.Errorf("Set(%q) accepted shard %+v", text, shard)
		}
		if fault, err := ParseExternalFault(text); err == nil && !fault.Time.IsZero() && fault.Elapsed != 0 {
			t.Errorf("ParseExternalFault(%q) set both times: %+v", text, fault)
		}
	})
}

func TestEachShardDatesFaultOnItsOwnClock(t *testing.T) {
	node, start := netip.MustParseAddrPort("192.0.2.1:7000"), time.Unix(1_800_000_000, 0)
	lastPackets := []time.Duration{40 * time.Second, 41500 * time.Millisecond}
	result := &Result{}
	for index, lastPacket := range lastPackets {
		seen := activity{}
		for at := time.Second; at <= lastPacket; at += 100 * time.Millisecond {
			seen.markBin(node, int(at/activityBin), int(time.Minute/activityBin))
		}
		result.Parts = append(result.Parts, Part{RoomIndexes: []int{index}, StartTime: start, Silences: seen.findSilences()})
	}
	unmatched := result.AddExternalFaults([]ExternalFault{{Elapsed: 10 * time.Second}, {Time: start.Add(41 * time.Second)}})
	if !slices.Equal(unmatched, []int{0}) || len(result.Faults) != 2 {
		t.Fatalf("unmatched %v and faults %+v, expected [0] and one fault for each shard", unmatched, result.Faults)
	}
	for index, fault := range result.Faults {
		if fault.At != lastPackets[index] || fault.MediaAddresses[0] != node || !slices.Equal(fault.RoomIndexes, []int{index}) {
			t.Errorf("fault of shard %d is %+v, expected it at %s", index, fault, lastPackets[index])
		}
	}
}

func TestCostSkipsIntervalsAcrossRestart(t *testing.T) {
	var meter costMeter
	for second, sample := range []NodeSample{
		{CPUTime: time.Second, Packets: 1000, Participants: 100, ResidentBytes: 100e6},
		{CPUTime: 1500 * time.Millisecond, Packets: 101_000, Participants: 100, ResidentBytes: 100e6},
		{},
		{CPUTime: 9 * time.Second, Packets: 900_000, Participants: 7},
		{CPUTime: time.Millisecond, Participants: 7},
	} {
		meter.addSamples(eventloop.Time(second)*eventloop.Time(time.Second), []NodeSample{sample})
	}
	cost := meter.getCost()
	actual := [...]float64{*cost.ParticipantsPerCore, *cost.CPUNanosPerPacket, *cost.RSSBytesPerParticipant}
	if expected := [...]float64{200, 5000, 1e6}; actual != expected {
		t.Errorf("cost: expected %v, actual %v", expected, actual)
	}
	if empty := (&costMeter{}).getCost(); empty.ParticipantsPerCore != nil {
		t.Errorf("ParticipantsPerCore without samples: expected nil, actual %v", *empty.ParticipantsPerCore)
	}
}

func TestOneSlowLoopInvalidatesRun(t *testing.T) {
	prompt, slow := [lagBinCount]int{1: 1000}, [lagBinCount]int{1: 980, 80: 20}
	for name, test := range map[string]struct {
		lag      Lag
		expected bool
	}{
		"prompt":       {Lag{Histograms: [][lagBinCount]int{prompt, prompt}, ReceivedPackets: 1000}, false},
		"slow loop":    {Lag{Histograms: [][lagBinCount]int{prompt, slow, prompt, prompt}}, true},
		"long stall":   {Lag{Max: time.Second}, true},
		"socket drops": {Lag{SocketDrops: 5, ReceivedPackets: 1000}, true},
	} {
		if actual := test.lag.summarize().HasFallenBehind; actual != test.expected {
			t.Errorf("%s: HasFallenBehind expected %t, actual %t", name, test.expected, actual)
		}
	}
}
