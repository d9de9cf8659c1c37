package replication

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/sfu/datalog"
)

// maxReportedRooms are written at once. More end a report sooner, until the store's deadline is exceeded.
const maxReportedRooms = 16

// messageReport is the transfer of a node's mirrors to one generation.
type messageReport struct {
	payloads *Payloads
	target   store.Store
	// waiting holds the rooms that wait for one of the activeCount reports in progress to end.
	waiting     []string
	activeCount int
	// done is nil once it has been called.
	done func()
}

// StartReport writes the message keys that the store lacks to target, and then calls done. It must follow the report of
// the node's rosters, and abandons an earlier one. Keys that arrive until EndReport extend it.
func (p *Payloads) StartReport(target store.Store, done func()) {
	p.report = &messageReport{payloads: p, target: target, waiting: slices.Sorted(maps.Keys(p.caches)), done: done}
	p.report.startRooms()
}

// EndReport follows the opening of the generation.
func (p *Payloads) EndReport() { p.report = nil }

func (r *messageReport) addRoom(room string) {
	if !slices.Contains(r.waiting, room) {
		r.waiting = append(r.waiting, room)
		r.startRooms()
	}
}

func (r *messageReport) startRooms() {
	for ; r.activeCount < maxReportedRooms && len(r.waiting) > 0; r.waiting = r.waiting[1:] {
		if cache := r.payloads.caches[r.waiting[0]]; cache != nil && !cache.IsEmpty() {
			r.activeCount++
			r.reportRoom(r.waiting[0], &cache.Mirror)
		}
	}
	if done := r.done; r.activeCount == 0 && done != nil {
		r.done = nil
		done()
	}
}

// reportRoom repeats until the store has the keys of mirror.
func (r *messageReport) reportRoom(room string, mirror *datalog.Mirror) {
	finish := func(err error) {
		switch {
		case r.payloads.report != r:
		case err != nil:
			r.payloads.config.Loop.RunAfter(roster.RetryInterval, func() { r.reportRoom(room, mirror) })
		default:
			r.activeCount--
			r.startRooms()
		}
	}
	roster.ReadHeader(r.target, room, func(header roster.Header, err error) {
		if err != nil {
			finish(err)
		} else {
			r.writePages(mirror.NewReport(header), finish)
		}
	})
}

func (r *messageReport) writePages(report *datalog.Report, done func(error)) {
	if report.IsComplete() || r.payloads.report != r {
		done(nil)
		return
	}
	r.target.Execute(report.GetNextRead(), func(stored store.Result, err error) {
		if err != nil {
			done(err)
			return
		}
		write := report.TakeWrite(stored)
		if len(write.Then) == 0 {
			r.writePages(report, done)
			return
		}
		r.target.Execute(write, func(result store.Result, err error) {
			switch {
			case err != nil:
				done(err)
			case !result.HasSucceeded:
				done(roster.ErrConflict)
			default:
				r.writePages(report, done)
			}
		})
	})
}
