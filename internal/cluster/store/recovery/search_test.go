package recovery

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var scheduleCount = flag.Uint64("schedules", 2000, "number of seeds of TestPlansUnderRandomDisksAndClocks")

// modelDisk is a log and its true content.
type modelDisk struct {
	history History
	// writeNumber counts all writes so far, and runNumber the recoveries, up to the log's last entry.
	writeNumber, runNumber int
}

// modelStore is a store whose hosts have skewed clocks, which are stepped and rebooted.
type modelStore struct {
	random  *rand.Rand
	newPlan func([]Disk) (Plan, error)
	current modelDisk
	disks   []modelDisk
	copies  [][]modelDisk
	clocks  []HostClock
	// hasReboots limits the steps to a minority of the hosts. Otherwise every clock is stepped.
	hasReboots bool
}

func (s *modelStore) advanceClocks() map[string]HostClock {
	elapsed, readings := time.Duration(1+s.random.IntN(100))*time.Second, map[string]HostClock{}
	for index := range s.clocks {
		clock := &s.clocks[index]
		clock.Uptime, clock.WallTime = clock.Uptime+elapsed, clock.WallTime.Add(elapsed)
		if !s.hasReboots || index < len(s.clocks)/2 {
			clock.WallTime = clock.WallTime.Add(time.Duration(s.random.IntN(21)-10) * time.Hour)
		}
		if s.hasReboots && s.random.IntN(2) == 0 {
			clock.BootID, clock.Uptime = fmt.Sprint(s.random.Uint64()), 0
		}
		readings[fmt.Sprint(index)] = *clock
	}
	return readings
}

// runStore writes to every disk, and then to a majority of them.
func (s *modelStore) runStore() {
	runningIndexes := s.random.Perm(len(s.disks))
	for range 1 + s.random.IntN(4) {
		s.current.writeNumber++
		s.current.history.Position.Term += s.random.Uint64N(3)
		s.current.history.Position.Index += 1 + s.random.Uint64N(50)
		for _, index := range runningIndexes {
			s.disks[index], s.copies[index] = s.current, append(s.copies[index], s.current)
		}
		runningIndexes = runningIndexes[:max(len(s.disks)/2+1, len(runningIndexes)-s.random.IntN(2))]
	}
}

func (s *modelStore) applyFaults() (reports []Disk, intactCount int) {
	isWipe, faultShare := s.random.IntN(6) == 0, s.random.Float64()
	for index := range s.disks {
		switch hasFault := s.random.Float64() < faultShare; {
		case isWipe || hasFault && s.random.IntN(3) == 0:
			s.disks[index] = modelDisk{}
		case hasFault && len(s.copies[index]) > 0:
			s.disks[index] = s.copies[index][s.random.IntN(len(s.copies[index]))]
		}
		disk, report := s.disks[index], Disk{Address: fmt.Sprint(index)}
		if disk.writeNumber > 0 {
			report.Logs = []Log{{Address: report.Address, Name: fmt.Sprint(disk.writeNumber), History: disk.history}}
		}
		if s.random.IntN(10) == 0 {
			report.WriteError = "full"
		} else if disk.writeNumber > 0 && disk.runNumber == s.current.runNumber {
			intactCount++
		}
		reports = append(reports, report)
	}
	return reports, intactCount
}

func (s *modelStore) checkRecovery() error {
	reports, intactCount := s.applyFaults()
	plan, err := s.newPlan(reports)
	if err != nil {
		if intactCount > len(s.disks)/2 {
			return fmt.Errorf("%d intact members do not start: %w", intactCount, err)
		}
		return nil
	}
	latest := slices.MaxFunc(s.disks, func(left, right modelDisk) int { return left.writeNumber - right.writeNumber })
	if latest.writeNumber > 0 && plan.Sources[0].Name != fmt.Sprint(latest.writeNumber) {
		return fmt.Errorf("the plan continues from %+v, expected %+v", plan.History, latest.history)
	}
	s.current.runNumber++
	lineage := plan.History.NewBranch(fmt.Sprint(s.random.Uint64()), s.advanceClocks())
	s.current.history = History{lineage, plan.History.Position}
	s.runStore()
	return nil
}

func runSchedule(seed uint64, newPlan func([]Disk) (Plan, error)) (err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	count := 3 + 2*random.IntN(2)
	s := &modelStore{
		random: random, newPlan: newPlan, hasReboots: random.IntN(2) == 0,
		disks: make([]modelDisk, count), copies: make([][]modelDisk, count),
	}
	for range count {
		s.clocks = append(s.clocks, HostClock{BootID: "first", WallTime: time.Unix(random.Int64N(1e9), 0)})
	}
	if random.IntN(2) == 0 {
		s.runStore() // An earlier release writes logs without a lineage.
	}
	for round := 0; round < 20 && err == nil; round++ {
		err = s.checkRecovery()
	}
	return err
}

func TestPlansUnderRandomDisksAndClocks(t *testing.T) {
	for seed := range *scheduleCount {
		if err := runSchedule(seed, NewPlan); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// Each variant hides one kind of evidence from NewPlan.
func TestSearchFailsUnsafePlanners(t *testing.T) {
	for name, modifyLineage := range map[string]func(Lineage) Lineage{
		"term and index only": func(Lineage) Lineage { return Lineage{} },
		"no clocks":           func(lineage Lineage) Lineage { return Lineage{Branches: lineage.Branches} },
		"wall clocks only": func(lineage Lineage) Lineage {
			clocks := map[string]HostClock{}
			for address, clock := range lineage.StartClocks {
				clocks[address] = HostClock{WallTime: clock.WallTime}
			}
			return Lineage{lineage.Branches, clocks}
		},
	} {
		newPlan := func(disks []Disk) (Plan, error) {
			for _, disk := range disks {
				for index := range disk.Logs {
					disk.Logs[index].Lineage = modifyLineage(disk.Logs[index].Lineage)
				}
			}
			return NewPlan(disks)
		}
		failureCount := 0
		for seed := range uint64(200) {
			if runSchedule(seed, newPlan) != nil {
				failureCount++
			}
		}
		t.Logf("%s: %d of 200 schedules fail", name, failureCount)
		if failureCount == 0 {
			t.Errorf("%s: expected a failing schedule", name)
		}
	}
}

func TestUnreadableOnlyDiskIsNotReplacedByAnEmptyStore(t *testing.T) {
	_, err := NewPlan([]Disk{{Address: "a"}, {Address: "b", ReadError: "damaged"}, {Address: "c"}})
	if !errors.Is(err, ErrUnreadable) {
		t.Errorf("expected %v, actual %v", ErrUnreadable, err)
	}
}
