package load

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestNamedFaultIsDatedByTheSilenceOfItsNode(t *testing.T) {
	node, other := netip.MustParseAddrPort("192.0.2.1:7000"), netip.MustParseAddrPort("192.0.2.2:7000")
	newSilence := func(address netip.AddrPort, startMillis, endMillis int) Silence {
		return Silence{address, checker.Span{Start: time.Duration(startMillis) * time.Millisecond, End: time.Duration(endMillis) * time.Millisecond}}
	}
	crash, audioStop, uplinkOutage := newSilence(node, 40_020, 60_000), newSilence(node, 40_000, 60_000), newSilence(node, 38_000, 38_700)
	for name, test := range map[string]struct {
		text                   string
		media, audio, expected []Silence
	}{
		"crash":              {"40s=192.0.2.1:7000", []Silence{crash, newSilence(other, 40_000, 60_000)}, []Silence{audioStop}, []Silence{crash}},
		"reports continue":   {"40s=192.0.2.1:7000", nil, []Silence{uplinkOutage, audioStop}, []Silence{audioStop}},
		"reports stop later": {"40s=192.0.2.1:7000", []Silence{newSilence(node, 42_000, 60_000)}, []Silence{audioStop}, []Silence{audioStop}},
		"node is not named":  {"40s", nil, []Silence{audioStop}, nil},
	} {
		fault, err := ParseExternalFault(test.text)
		if err != nil {
			t.Fatal(err)
		}
		if actual := fault.matchSilences(&Part{Silences: test.media, AudioSilences: test.audio}); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}

func TestSilenceEndsWhenItsNodeBecomesStandby(t *testing.T) {
	node := netip.MustParseAddrPort("192.0.2.1:7000")
	record := &checker.Record{}
	for _, start := range []time.Duration{10 * time.Second, 55 * time.Second, 70 * time.Second} {
		record.Standbys = append(record.Standbys, checker.Standby{Span: checker.Span{Start: start}, Address: node})
	}
	silences := endAtStandbyDuty([]Silence{{node, checker.Span{Start: 40 * time.Second, End: 200 * time.Second}}}, []*checker.Record{record})
	if silences[0].End != 55*time.Second {
		t.Errorf("End: expected 55s, actual %s", silences[0].End)
	}
}

func TestAnnouncedDrainBecomesOneFaultForItsRoom(t *testing.T) {
	drained, successor := netip.MustParseAddrPort("192.0.2.1:7000"), netip.MustParseAddrPort("192.0.2.2:7000")
	room := &scenario.Room{Index: 4}
	plan := &scenario.Plan{Participants: []*scenario.Participant{{Room: room}, {Room: room}}}
	var records []*checker.Record
	for index, moveAt := range []time.Duration{41 * time.Second, 40 * time.Second} {
		records = append(records, &checker.Record{Index: index, DrainEpochs: []profile.Epoch{2}, Paths: []checker.Path{
			{Address: drained, Epoch: 1},
			{At: moveAt, PreviousAt: moveAt - time.Second, Address: successor, Epoch: 2},
			{At: 50 * time.Second, Address: drained, Epoch: 3},
		}})
	}
	expected := []checker.Fault{{
		At: 39 * time.Second, RecoverAt: 41 * time.Second, Action: "drain", Target: "sfu:external",
		Nodes: []string{drained.String()}, MediaAddresses: []netip.AddrPort{drained}, RoomIndexes: []int{4},
	}}
	if actual := findDrains(plan, records); !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}
