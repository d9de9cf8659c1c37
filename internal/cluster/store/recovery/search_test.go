package recovery

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var scheduleCount = flag.Uint64("schedules", 2000, "number of seeds of TestPlansUnderRandomDisksAndClocks")

// modelDisk is a log and its true content.
type modelDisk struct {
	log Log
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
	// hasReboots leaves one host's wall clock unstepped. Otherwise every one is stepped.
	hasReboots bool
	// isEarlierRelease means that logs have only wall times.
	isEarlierRelease bool
}

func (s *modelStore) advanceClocks() Clocks {
	elapsed, readings := time.Duration(1+s.random.IntN(100))*time.Second, Clocks{}
	for index := range s.clocks {
		clock := &s.clocks[index]
		clock.Uptime, clock.WallTime = clock.Uptime+elapsed, clock.WallTime.Add(elapsed)
		if (!s.hasReboots || index > 0) && s.random.IntN(4) == 0 {
			clock.WallTime = clock.WallTime.Add(time.Duration(s.random.IntN(21)-10) * time.Hour)
		}
		if s.hasReboots && s.random.IntN(2) == 0 {
			clock.BootID, clock.Uptime = fmt.Sprint(s.random.Uint64()), 0
		}
		readings[fmt.Sprint(index)] = *clock
		if s.isEarlierRelease {
			readings[fmt.Sprint(index)] = HostClock{WallTime: clock.WallTime}
		}
	}
	return readings
}

// restartMembers gives each member in indexes a new identity.
func (s *modelStore) restartMembers(indexes []int) {
	log := &s.current.log
	log.Identities, log.VoterIDs = maps.Clone(log.Identities), slices.Clone(log.VoterIDs)
	for _, index := range indexes {
		log.VoterIDs[index] = s.random.Uint64()
		log.Identities[log.VoterIDs[index]] = Position{}
		s.disks[index].log.Clocks = s.advanceClocks()
	}
}

// runStore writes to every disk, and then to a majority of them.
func (s *modelStore) runStore() {
	runningIndexes := s.random.Perm(len(s.disks))
	s.restartMembers(runningIndexes)
	for range 1 + s.random.IntN(4) {
		s.restartMembers(runningIndexes[:s.random.IntN(2)])
		s.current.writeNumber++
		s.current.log.Position.Term += s.random.Uint64N(3)
		s.current.log.Position.Index += 1 + s.random.Uint64N(50)
		for _, index := range runningIndexes {
			s.current.log.Clocks = s.disks[index].log.Clocks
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
			disk.log.Address, disk.log.Name = report.Address, fmt.Sprint(disk.writeNumber)
			report.Logs = []Log{disk.log}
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
		// A reboot, like the earlier release, leaves only the wall clocks to confirm a majority, and they may have been stepped.
		if intactCount > len(s.disks)/2 && (!s.hasReboots || !errors.Is(err, ErrDiverged)) {
			return fmt.Errorf("%d intact members do not start: %w", intactCount, err)
		}
		return nil
	}
	latest := slices.MaxFunc(s.disks, func(left, right modelDisk) int { return left.writeNumber - right.writeNumber })
	if latest.writeNumber > 0 && plan.Sources[0].Name != fmt.Sprint(latest.writeNumber) {
		return fmt.Errorf("the plan continues from %+v, expected %+v", plan.Sources[0], latest.log)
	}
	end := latest.log.Position
	s.current.runNumber++
	s.current.log = Log{Position: Position{end.Term + 1, end.Index + 1}, VoterIDs: make([]uint64, len(s.disks)), Identities: mergeIdentities(plan, end)}
	s.isEarlierRelease = s.isEarlierRelease && s.random.IntN(4) > 0
	s.runStore()
	return nil
}

func runSchedule(seed uint64, newPlan func([]Disk) (Plan, error)) (err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	count := 3 + 2*random.IntN(2)
	s := &modelStore{random: random, newPlan: newPlan, hasReboots: random.IntN(2) == 0, disks: make([]modelDisk, count), copies: make([][]modelDisk, count)}
	s.isEarlierRelease = s.hasReboots && random.IntN(2) == 0
	for index := range count {
		s.clocks = append(s.clocks, HostClock{BootID: fmt.Sprint("first-", index), WallTime: time.Unix(random.Int64N(1e9), 0)})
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
	for name, modifyLog := range map[string]func(*Log){
		"term and index only": func(log *Log) { log.VoterIDs = nil },
		"wall clocks only": func(log *Log) {
			clocks := Clocks{}
			for address, clock := range log.Clocks {
				clocks[address] = HostClock{WallTime: clock.WallTime}
			}
			log.Clocks = clocks
		},
	} {
		newPlan := func(disks []Disk) (Plan, error) {
			for _, disk := range disks {
				for index := range disk.Logs {
					modifyLog(&disk.Logs[index])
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

func TestUnreadableLogIsNotReplacedWithoutProof(t *testing.T) {
	for _, logCount := range []int{0, 1} {
		disks := newDisksWithTwoReplacedMembers()
		disks[0].Logs, disks[1].ReadError = disks[0].Logs[:logCount], "damaged"
		_, err := NewPlan(disks)
		if !errors.Is(err, ErrUnreadable) {
			t.Errorf("with %d readable logs: expected %v, actual %v", logCount, ErrUnreadable, err)
		}
	}
}

// The other two voters may have acknowledged writes after the end of the one remaining log.
func TestOneDiskOfThreeIsNotTakenForComplete(t *testing.T) {
	plan, err := NewPlan(newDisksWithTwoReplacedMembers())
	if err == nil && plan.IsComplete {
		t.Error("the plan is complete, expected it to be incomplete")
	}
}

func newDisksWithTwoReplacedMembers() []Disk {
	log := Log{Address: "a", Position: Position{2, 9}, VoterIDs: []uint64{1, 2, 3}, Identities: Identities{1: {}, 2: {}, 3: {}}}
	return []Disk{{Address: "a", Logs: []Log{log}}, {Address: "b"}, {Address: "c"}}
}
