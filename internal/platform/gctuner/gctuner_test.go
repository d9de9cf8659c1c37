package gctuner

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func isCollectorOff() bool {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()) < 0
}

func TestPauseOutlastsRetuningAndEnds(t *testing.T) {
	t.Setenv("GOGC", "")
	Tune(30, 1<<20)
	Pause(time.Second)
	runtime.GC()
	if Tune(30, 1<<20); !isCollectorOff() {
		t.Error("the collector is on during a pause")
	}
	for deadline := time.Now().Add(30 * time.Second); isCollectorOff(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the collector is still off 30 s after a pause of 1 s")
		}
	}
}
