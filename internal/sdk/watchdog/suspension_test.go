package watchdog

import (
	"slices"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/media/beacon"
)

func TestRejoinEndsWhenASuspendedOwnerContinues(t *testing.T) {
	const suspensionStartMillis, suspensionMillis = 1000, 5800
	const suspensionEndMillis = suspensionStartMillis + suspensionMillis
	run := &vectorRun{}
	watchdog := New(run)
	watchdog.HandleSessionStart(convertMillis(&run.millis))
	watchdog.HandleConnectivity(convertMillis(&run.millis))
	for nodeMillis, answeredCount := uint32(0), 0; run.millis < suspensionEndMillis+2000; run.millis += 100 {
		now := convertMillis(&run.millis)
		isRunning := run.millis < suspensionStartMillis || run.millis >= suspensionEndMillis
		if isRunning {
			if slices.ContainsFunc(run.log[answeredCount:], func(line string) bool { return strings.HasSuffix(line, " keep") }) {
				watchdog.HandleRestart(now)
			}
			watchdog.HandleBeacon(now, 1, &beacon.Beacon{SendMillis: nodeMillis}, &vectorEvent{})
			nodeMillis, answeredCount = nodeMillis+100, len(run.log)
		}
		watchdog.Poll(now, isRunning)
	}
	if watchdog.IsRejoining() {
		t.Fatalf("the rejoin is open after 2 s of beacons, expected its end: %q", run.log)
	}
}
