package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

const exampleText = `name: example
seed: 7
duration: 120s
cluster: {sfu_nodes: 4, zones: 2, node_egress: 1Gbps, node_max_participants: 60}
links:
  good: &good {rtt: [20ms, 60ms], down: {rate: 20Mbps}, up: {rate: 8Mbps}}
  weak:
    <<: *good
    jitter: 10ms
    reorder: 1%
    loss: [2%, 8%]
    burst_length: 2
    queue: 800ms
    down: {swing: {min: 300kbps, max: 5Mbps, every: [2s, 8s]}}
  stepped:
    rtt: 80ms
    synchronized: true
    down: {steps: [[0s, 5Mbps], [20s, 0kbps], [40s, 2.5Mbps]], repeat: 60s, tcp_flow: {start: 5s}}
    up: {rate: 1Mbps, policer: 50ms}
rooms:
  - name: meetings
    count: 200
    size: {2: 30, 8: 10}
    cameras: 80%
    screen_shares: 1
    codec: vp9-svc
    view: speaker
    speaker_turn: [3s, 10s]
    links: {good: 2, weak: 1, stepped: 1}
    join: {start: 1s, over: 10s}
    stay: [30s, 90s]
    replace: true
faults:
  - {at: 40s, action: kill, target: "sfu:busiest", count: 2, recover_after: none}
  - {at: 60s, action: pause, target: "sfu:random", recover_after: 2s, every: 20s}
`

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	parsed, err := Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func checkEqual(t *testing.T, name string, expected, actual any) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func TestParseReadsEveryKey(t *testing.T) {
	parsed := mustParse(t, exampleText)
	const ms, s = time.Millisecond, time.Second
	type durations = Range[time.Duration]
	checkEqual(t, "cluster", Cluster{SFUNodes: 4, Gateways: 2, Zones: 2, NodeEgress: 1000 * bwe.Mbps, NodeMaxParticipants: 60}, parsed.Cluster)
	checkEqual(t, "weak", &LinkProfile{
		Name: "weak", RTT: durations{20 * ms, 60 * ms}, Jitter: durations{10 * ms, 10 * ms}, Queue: durations{800 * ms, 800 * ms},
		Reorder: Range[float64]{0.01, 0.01}, Loss: Range[float64]{0.02, 0.08}, BurstLength: Range[float64]{2, 2},
		Down: Direction{Swing: &Swing{300 * bwe.Kbps, 5 * bwe.Mbps, durations{2 * s, 8 * s}}},
		Up:   Direction{Rate: Range[bwe.Bitrate]{8 * bwe.Mbps, 8 * bwe.Mbps}},
	}, parsed.Links[1])
	checkEqual(t, "stepped.down", Direction{
		Steps: []RateStep{{0, 5 * bwe.Mbps}, {20 * s, 0}, {40 * s, 2500 * bwe.Kbps}}, Repeat: 60 * s, TCPFlow: Interval{5 * s, Forever},
	}, parsed.Links[2].Down)
	checkEqual(t, "stepped.up.policer", 50*ms, parsed.Links[2].Up.Policer)
	checkEqual(t, "rooms", &RoomGroup{
		Name: "meetings", Count: 200, Sizes: []Weighted[int]{{2, 30}, {8, 10}}, CameraShare: 0.8, CameraCount: -1, ScreenShares: 1,
		Codec: CodecVP9SVC, View: ViewSpeaker, SpeakerTurn: durations{3 * s, 10 * s}, JoinStart: s, JoinOver: 10 * s,
		Links: []Weighted[*LinkProfile]{{parsed.Links[0], 2}, {parsed.Links[1], 1}, {parsed.Links[2], 1}},
		Stay:  durations{30 * s, 90 * s}, IsReplacing: true,
	}, parsed.Rooms[0])
	checkEqual(t, "faults", []Fault{
		{At: 40 * s, Action: ActionKill, Target: TargetBusiestSFU, Count: 2},
		{At: 60 * s, Action: ActionPause, Target: TargetRandomSFU, Count: 1, RecoverAfter: 2 * s, Every: 20 * s},
	}, parsed.Faults)
}

func TestParseIgnoresBOMLineEndingsAndLetterCase(t *testing.T) {
	variant := strings.NewReplacer("\n", "\r\n", "kill", "KILL", "20Mbps", "20 mbps", "jitter", "Jitter", "weak: 1", "WEAK: 1").Replace(exampleText)
	checkEqual(t, "scenario", mustParse(t, exampleText), mustParse(t, "\ufeff"+variant))
}

func TestParseErrorsNameLineAndKey(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"jitter:", "jiter:", `line 9: links.weak.jiter: unknown key "jiter"`},
		{"jitter: 10ms", "jitter: 10", "line 9: links.weak.jitter: expected a duration"},
		{"reorder: 1%", "reorder: 0.01", "line 10: links.weak.reorder: expected a share"},
		{"[2%, 8%]", "[8%, 2%]", "line 11: links.weak.loss: low bound 8% exceeds high bound 2%"},
		{"20Mbps", "20MBps", "line 6: links.good.down.rate: expected a rate in bits per second"},
		{"rate: 8Mbps", "rate: 8Mbps, steps: [[0s, 1Mbps]]", "line 6: links.good.up: expected exactly one of"},
		{"repeat: 60s", "repeat: 40s", "line 18: links.stepped.down.repeat: expected at least"},
		{"rate: 8Mbps", "trace: absent.txt", "line 6: links.good.up.trace: read trace: open absent.txt"},
		{"stepped: 1}", "steped: 1}", `line 29: rooms[0].links.steped: unknown link profile "steped"`},
		{"seed: 7", "seed: 7\nSeed: 8", `line 3: Seed: duplicate key "Seed"`},
		{"duration: 120s\n", "", "line 1: duration: required key is missing"},
		{"action: kill", "action: rebind", "line 34: faults[0]: action rebind needs the target client:random"},
	} {
		_, err := Parse([]byte(strings.Replace(exampleText, test.old, test.replacement, 1)), "")
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q: expected error %q, actual %v", test.replacement, test.expected, err)
		}
	}
}

func TestLoadResolvesTraceRelativeToScenario(t *testing.T) {
	directory := t.TempDir()
	for name, text := range map[string]string{
		"a.yaml":    strings.Replace(exampleText, "rate: 20Mbps", "trace: trace.txt, scale: 2", 1),
		"trace.txt": "\ufeff10.0 1.5\r\n\r\n11.0\t0\r\n14 0.25 # last\r\n",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := Load(filepath.Join(directory, "a.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	checkEqual(t, "down", Direction{
		Steps: []RateStep{{0, 3 * bwe.Mbps}, {time.Second, 0}, {4 * time.Second, 500 * bwe.Kbps}}, Repeat: 6 * time.Second, IsTrace: true,
	}, loaded.Links[0].Down)
}

func TestRepositoryScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("found no scenario files")
	}
	for _, path := range paths {
		// Traces are not in the repository.
		if _, err := Load(path); err != nil && !strings.Contains(err.Error(), "read trace") {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(exampleText)
	f.Add(regionalText)
	f.Add("{duration: 9s, links: {a: {rtt: 0s, down: {rate: 0}, up: {rate: 1bps}}}, rooms: [{size: 2, links: a}]," +
		" faults: [{at: 1s, action: isolate, target: 'client:random', recover_after: 1s, every: 1s}]}")
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(strings.ToLower(text), "trace") || strings.Contains(text, `\`) {
			t.Skip("the input could name a file")
		}
		parsed, err := Parse([]byte(text), "")
		if err != nil {
			return
		}
		parsed.Duration = min(parsed.Duration, 10*time.Second)
		for _, group := range parsed.Rooms {
			group.Count, group.Audience = 1, min(group.Audience, 8)
			for index := range group.Sizes {
				group.Sizes[index].Value = min(group.Sizes[index].Value, 8)
			}
		}
		checkPlanInvariants(t, mustBuildPlan(t, parsed))
	})
}

func FuzzParseTrace(f *testing.F) {
	f.Add("0.000 1.526\n1.011 0\n")
	f.Fuzz(func(t *testing.T, text string) {
		if steps, err := parseTrace(text, 1); err == nil {
			checkSchedule(t, steps)
		}
	})
}
