package load

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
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
