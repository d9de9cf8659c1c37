package gctuner

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func readHeapGoal() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestPauseIsBoundedOutlastsRetuningAndEnds(t *testing.T) {
	t.Setenv("GOGC", "")
	Tune(30, 1<<20)
	liveData := make([]byte, 4*minLiveBytes)
	defer runtime.KeepAlive(liveData)
	Pause(time.Second)
	runtime.GC()
	Tune(30, 1<<20)
	if goal := readHeapGoal(); goal < pauseGrowthBytes || goal > 2*pauseGrowthBytes {
		t.Errorf("the heap goal during a pause is %d bytes, expected a little over %d", goal, pauseGrowthBytes)
	}
	for deadline := time.Now().Add(30 * time.Second); readHeapGoal() >= pauseGrowthBytes; {
		if time.Now().After(deadline) {
			t.Fatal("the heap goal is still raised 30 s after a pause of 1 s")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
