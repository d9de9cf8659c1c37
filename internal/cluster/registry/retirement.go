package registry

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A process is retired if the store's record at its address has StateRetired, is that of another process, or is
// absent. That holds because a node gets no role in a room before its record is stored, and only a retired record
// is deleted. A View can lag, so only a read of the store proves it.

const (
	// pollInterval spaces the reads of the tracked processes. A shorter one confirms a removal sooner after a restart.
	pollInterval = 500 * time.Millisecond
	// trackingPeriod is how long a process is remembered after the latest Track.
	trackingPeriod = 2 * time.Minute
)

// Process is one start of a node.
type Process struct {
	Address     string
	Incarnation uint64
}

// isRetiredIn takes the stored record at the address of p, or nil.
func (p Process) isRetiredIn(record *Node) bool {
	return record == nil || record.Incarnation != p.Incarnation || record.State == StateRetired
}

// Retire stores the retirement of process. After an error it must be called again.
func Retire(target store.Store, process Process, done func(error)) {
	ReadNode(target, process.Address, func(record *Node, err error) {
		if err != nil || process.isRetiredIn(record) {
			done(err)
			return
		}
		target.Execute(record.newStateTransaction(StateRetired), func(result store.Result, err error) {
			if err == nil && !result.HasSucceeded {
				Retire(target, process, done)
				return
			}
			done(err)
		})
	})
}

// Retirements tells a node which processes are retired, in any cell. It reads the store only while one is tracked.
type Retirements struct {
	loop             *eventloop.Loop
	source           store.Store
	handleRetirement func(Process)
	processes        map[Process]*trackedProcess
	timer            *eventloop.Timer
}

type trackedProcess struct {
	trackTime eventloop.Time
	isRetired bool
	// needsWrite means that the process has announced its exit, which the store may lack.
	needsWrite bool
}

// NewRetirements returns a Retirements that calls handleRetirement when IsRetired becomes true for a process.
// The transactions of source must fail while the store may lack records.
func NewRetirements(loop *eventloop.Loop, source store.Store, handleRetirement func(Process)) *Retirements {
	r := &Retirements{loop: loop, source: source, handleRetirement: handleRetirement, processes: map[Process]*trackedProcess{}}
	r.timer = loop.NewTimer(r.pollStore)
	return r
}

// Track keeps IsRetired current for process during the next trackingPeriod.
func (r *Retirements) Track(process Process) {
	if r.processes[process] == nil {
		r.processes[process] = &trackedProcess{}
		r.timer.SetNoLaterThan(r.loop.Now())
	}
	r.processes[process].trackTime = r.loop.Now()
}

// IsRetired reports whether process is tracked, and is known to be retired.
func (r *Retirements) IsRetired(process Process) bool {
	tracked := r.processes[process]
	return tracked != nil && tracked.isRetired
}

// RecordExit takes the announcement of process, and stores it in case that process cannot.
func (r *Retirements) RecordExit(process Process) {
	if r.Track(process); !r.IsRetired(process) {
		r.processes[process].needsWrite = true
		r.markRetired(process)
	}
}

func (r *Retirements) markRetired(process Process) {
	if tracked := r.processes[process]; tracked != nil && !tracked.isRetired {
		tracked.isRetired = true
		r.handleRetirement(process)
	}
}

func (r *Retirements) pollStore() {
	maps.DeleteFunc(r.processes, func(_ Process, tracked *trackedProcess) bool {
		return !tracked.needsWrite && r.loop.Now().Sub(tracked.trackTime) > trackingPeriod
	})
	var unretired []Process
	for _, process := range slices.SortedFunc(maps.Keys(r.processes), compareProcesses) {
		switch tracked := r.processes[process]; {
		case tracked.needsWrite:
			Retire(r.source, process, func(err error) { tracked.needsWrite = tracked.needsWrite && err != nil })
		case !tracked.isRetired:
			unretired = append(unretired, process)
		}
	}
	// The caller's store may add an operation.
	for page := range slices.Chunk(unretired, store.MaxOperations/2) {
		r.readRecords(page)
	}
	if len(r.processes) > 0 {
		r.timer.SetAfter(pollInterval)
	}
}

func (r *Retirements) readRecords(processes []Process) {
	var read store.Transaction
	for _, process := range processes {
		read.Then = append(read.Then, newRecordGet(process.Address))
	}
	r.source.Execute(read, func(result store.Result, err error) {
		if err != nil {
			return
		}
		for index, process := range processes {
			if record, err := decodeOptionalNode(result.Entries[index]); err == nil && process.isRetiredIn(record) {
				r.markRetired(process)
			}
		}
	})
}

func compareProcesses(left, right Process) int {
	return cmp.Or(cmp.Compare(left.Address, right.Address), cmp.Compare(left.Incarnation, right.Incarnation))
}
