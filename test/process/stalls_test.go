package process

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

const (
	stallSampleInterval = 250 * time.Millisecond
	// minStall is the lag at which load calls its generator late.
	minStall = 50 * time.Millisecond
)

// hostSample has the kernel's counters of the time in which tasks waited for a core, and of the time that a hypervisor took.
type hostSample struct {
	time                       time.Time
	wait                       time.Duration
	stolenSeconds, busySeconds float64
}

func readHostSample() hostSample {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		panic(err)
	}
	pressure, err := fs.PSIStatsForResource("cpu")
	if err != nil {
		panic(err)
	}
	stat, err := fs.Stat()
	if err != nil {
		panic(err)
	}
	cpu := stat.CPUTotal
	return hostSample{
		time: time.Now(), wait: time.Duration(pressure.Some.Total) * time.Microsecond,
		stolenSeconds: cpu.Steal, busySeconds: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal,
	}
}

// measureStall returns how long the host has stalled since previous. A paused machine counts nothing, and shows only in a late sample.
func (s hostSample) measureStall(previous hostSample) time.Duration {
	elapsed := s.time.Sub(previous.time)
	stolenShare := (s.stolenSeconds - previous.stolenSeconds) / max(s.busySeconds-previous.busySeconds, 0.01)
	return max(s.wait-previous.wait+time.Duration(stolenShare*float64(elapsed)), elapsed-stallSampleInterval)
}

// watchHost returns a function that reports whether the host has stalled since. It measures outside the product, so a
// generator that the product slows down has no such excuse.
func watchHost(t *testing.T) (hasStalled func() bool) {
	var result atomic.Bool
	go func() {
		for previous := readHostSample(); t.Context().Err() == nil && !result.Load(); {
			time.Sleep(stallSampleInterval)
			sample := readHostSample()
			result.Store(sample.measureStall(previous) >= minStall)
			previous = sample
		}
	}()
	return result.Load
}
