package watchdog

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

type vectorEvent struct {
	At, Every, Until int
	Event, Beacon    string
	SSRC             uint32
	Audio            *int
	Pictures         map[int]*int
}

func convertMillis(millis *int) eventloop.Time {
	if millis == nil {
		return 0
	}
	return eventloop.Time(time.Hour + time.Duration(*millis)*time.Millisecond)
}

func (e *vectorEvent) GetAudioTime() eventloop.Time           { return convertMillis(e.Audio) }
func (e *vectorEvent) GetPictureTime(slot int) eventloop.Time { return convertMillis(e.Pictures[slot]) }

// vectorRun drives a Watchdog and logs its output.
type vectorRun struct {
	watchdog   *Watchdog
	millis     int
	isDetached bool
	log        []string
}

func (r *vectorRun) logOutput(text string)         { r.log = append(r.log, fmt.Sprint(r.millis, " ", text)) }
func (r *vectorRun) HandleRejoinStart(cause Cause) { r.logOutput("start " + string(cause)) }
func (r *vectorRun) HandleRejoinEnd()              { r.logOutput("end") }

func (r *vectorRun) SendRejoin(_ Cause, keepsSession bool) {
	r.logOutput(map[bool]string{true: "keep", false: "new-session"}[keepsSession])
}

func (r *vectorRun) applyEvent(t *testing.T, event *vectorEvent) {
	switch now := convertMillis(&r.millis); event.Event {
	case "session":
		r.watchdog.HandleSessionStart(now)
	case "restart":
		r.watchdog.HandleRestart(now)
	case "connectivity":
		r.watchdog.HandleConnectivity(now)
	case "failure":
		r.watchdog.HandleFailure(now, "server")
	case "subscribe":
		r.watchdog.HandleSubscription(now)
	case "message":
		r.watchdog.HandleGatewayMessage(now)
	case "detach":
		r.isDetached = true
	case "joined":
		r.isDetached = false
		r.watchdog.HandleJoined(now)
	default:
		var received beacon.Beacon
		payload, err := hex.DecodeString(strings.ReplaceAll(event.Beacon, " ", ""))
		err = cmp.Or(err, received.Parse(payload))
		if err != nil {
			t.Fatal(err)
		}
		received.SendMillis += uint32(r.millis - event.At)
		r.watchdog.HandleBeacon(now, cmp.Or(event.SSRC, 1), &received, event)
	}
}

func TestSharedVectors(t *testing.T) {
	var vectors struct {
		Cases []struct {
			Name     string
			End      int
			Events   []vectorEvent
			Expected []string
		}
	}
	text, err := os.ReadFile("../../../protocol/testdata/watchdog.json")
	err = cmp.Or(err, json.Unmarshal(text, &vectors))
	if err != nil || len(vectors.Cases) == 0 {
		t.Fatalf("read %d cases, with error %v", len(vectors.Cases), err)
	}
	for _, test := range vectors.Cases {
		run := &vectorRun{}
		run.watchdog = New(run)
		events := append([]vectorEvent{{At: -200, Event: "session"}, {Event: "connectivity"}}, test.Events...)
		for run.millis = -200; run.millis <= test.End; run.millis++ {
			for _, event := range events {
				elapsed := run.millis - event.At
				if elapsed == 0 || elapsed > 0 && event.Every > 0 && run.millis <= event.Until && elapsed%event.Every == 0 {
					run.applyEvent(t, &event)
				}
			}
			run.watchdog.Poll(convertMillis(&run.millis), !run.isDetached)
		}
		if !slices.Equal(run.log, test.Expected) {
			t.Errorf("%s: expected %q, actual %q", test.Name, test.Expected, run.log)
		}
	}
}

func TestDriftingClocksCauseNoRejoin(t *testing.T) {
	for _, nodeRate := range []float64{0.9996, 1.0004} {
		run := &vectorRun{}
		watchdog := New(run)
		watchdog.HandleConnectivity(convertMillis(&run.millis))
		for ; run.millis < 4*3600*1000; run.millis += 100 {
			received := beacon.Beacon{SendMillis: uint32(float64(run.millis) * nodeRate)}
			watchdog.HandleBeacon(convertMillis(&run.millis), 1, &received, &vectorEvent{})
			watchdog.Poll(convertMillis(&run.millis), true)
		}
		if len(run.log) > 0 {
			t.Errorf("nodeRate %v: expected no rejoin in 4 hours, actual %q", nodeRate, run.log[0])
		}
	}
}
