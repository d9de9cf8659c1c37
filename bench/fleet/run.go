package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/testbed/load"
)

const (
	sampleInterval     = 250 * time.Millisecond
	metricsInterval    = 2 * time.Second
	metricsTimeout     = time.Second
	runEchoesPerSecond = 10
	// One server in profileStride of each role takes CPU profiles.
	profileStride = 5
	// minLeadTime lets a generator draw the plan and open its sockets.
	minLeadTime = 5 * time.Second
	// userHertz is the unit of a process's CPU time in /proc.
	userHertz = 100
)

// measurements are what one machine has observed in a run.
type measurements struct {
	StartTime time.Time
	Samples   []sample
	// Metrics has an element for each metricsInterval, which is empty if the server did not answer.
	Metrics []map[string]float64
	Faults  []appliedFault
	// Profiles holds the CPU profiles in pprof's format, by the name of their phase.
	Profiles  map[string][]byte
	EchoDelay time.Duration
}

// sample holds cumulative CPU seconds. The last two are those of the machine's process, and the others of the cores that it may use.
type sample struct {
	Time                       time.Time
	Total, Idle, Disk, Stolen  float64
	ProcessUser, ProcessKernel float64
}

// readSample leaves the process's times at 0 if pid is not running.
func readSample(pid int) (sample, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample{}, err
	}
	statistics, err := filesystem.Stat()
	var cores unix.CPUSet
	err = errors.Join(err, unix.SchedGetaffinity(0, &cores))
	result := sample{Time: time.Now()}
	for index, cpu := range statistics.CPU {
		if cores.IsSet(int(index)) {
			result.Idle, result.Disk, result.Stolen = result.Idle+cpu.Idle, result.Disk+cpu.Iowait, result.Stolen+cpu.Steal
			result.Total += cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	if process, err := filesystem.Proc(pid); err == nil {
		times, _ := process.Stat()
		result.ProcessUser, result.ProcessKernel = float64(times.UTime)/userHertz, float64(times.STime)/userHertz
	}
	return result, err
}

// readMetrics returns the server's metrics other than histogram buckets, each summed over its labels.
func (m *machine) readMetrics() map[string]float64 {
	text, _ := fetchURL("http://"+m.getMonitoringAddress()+"/metrics", "", metricsTimeout) // A failed server has none.
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if !strings.HasPrefix(line, "steadycall_") && !strings.HasPrefix(line, "etcd_server_proposals_") {
			continue
		}
		name, fields := line[:strings.IndexAny(line, "{ ")], strings.Fields(line)
		if value, err := strconv.ParseFloat(fields[len(fields)-1], 64); err == nil && value > 0 && !strings.HasSuffix(name, "_bucket") {
			metrics[name] += value
		}
	}
	return metrics
}

func (m *machine) runScenario(arguments []string) error {
	startTime, err := load.ParseTime(arguments[0])
	if err != nil {
		return err
	}
	plan, _, err := m.layout.loadPlan()
	if err != nil {
		return err
	}
	if lead := time.Until(startTime); lead < minLeadTime {
		return fmt.Errorf("START_TIME is %s ahead, expected at least %s", lead.Round(time.Millisecond), minLeadTime)
	}
	result, phases, duration := &measurements{StartTime: startTime}, listPhases(plan, m.layout), plan.Duration
	sleepUntil := func(at time.Duration) { time.Sleep(time.Until(startTime.Add(at))) }
	var group errgroup.Group
	group.Go(func() error {
		for at := time.Duration(0); at <= duration; at += sampleInterval {
			sleepUntil(at)
			next, err := readSample(m.findProcess())
			if err != nil {
				return err
			}
			result.Samples = append(result.Samples, next)
		}
		return nil
	})
	group.Go(func() (err error) {
		sleepUntil(0)
		result.EchoDelay, err = measureEchoDelay(m.Address.String(), strings.Split(m.layout.joinAddresses(roleNode, "%s"), ","), duration, runEchoesPerSecond)
		return err
	})
	applied := make([]*appliedFault, len(m.layout.Faults))
	for index, fault := range m.layout.Faults {
		if fault.At+fault.RecoverAfter > duration {
			m.layout.Faults[index].RecoverAfter = 0
		}
		group.Go(func() (err error) {
			applied[index], err = m.runFault(index, startTime)
			return err
		})
	}
	if m.Role == roleGenerator {
		group.Go(func() error { return m.runGenerator(startTime) })
	} else {
		group.Go(func() error {
			for at := time.Duration(0); at <= duration; at += metricsInterval {
				sleepUntil(at)
				result.Metrics = append(result.Metrics, m.readMetrics())
			}
			return nil
		})
		if m.index%profileStride == 0 {
			group.Go(func() (err error) {
				result.Profiles, err = m.takeProfiles(phases, startTime)
				return err
			})
		}
	}
	err = group.Wait()
	for _, fault := range applied {
		if fault != nil {
			result.Faults = append(result.Faults, *fault)
		}
	}
	return errors.Join(err, writeJSON(m.getPath(resultsDirectory, measurementsFile), result))
}

// takeProfiles omits a phase in which the server fails.
func (m *machine) takeProfiles(phases []phase, startTime time.Time) (map[string][]byte, error) {
	keyring, err := (&config.Secrets{TokenKeyFiles: []string{m.layout.getTokenKeyPath()}}).LoadKeyring()
	if err != nil {
		return nil, err
	}
	profiles := map[string][]byte{}
	for _, phase := range phases {
		time.Sleep(time.Until(startTime.Add(phase.Start)))
		length := phase.End - phase.Start
		url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", m.getMonitoringAddress(), length.Seconds())
		if profile, err := fetchURL(url, keyring.SignAdminToken("fleet", time.Now().Add(time.Minute)), length+3*time.Second); err == nil {
			profiles[phase.name] = profile
		}
	}
	return profiles, nil
}
