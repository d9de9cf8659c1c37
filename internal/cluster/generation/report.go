package generation

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
)

// maxWriteCount rooms are written at once. More end a report sooner, until the store's deadline is exceeded.
const maxWriteCount = 16

// ReportRepeatInterval spaces the calls of RepeatReport.
const ReportRepeatInterval = time.Second

// Owner is what a report needs of the rooms that the node owns.
type Owner struct {
	// Rooms are reported first. Each standby then finds its rooms written, and only reads their headers.
	Rooms []string
	// Refresh must pass the present state of room to PutCopy, if the node owns it.
	Refresh func(room string)
}

// report is the transfer of an Archive to one generation.
type report struct {
	archive *Archive
	target  roster.ReportTarget
	refresh func(room string)
	// A room waits in unread, and its stored header then in unwritten.
	unread    []string
	unwritten []roster.Header
	isReading bool
	// writeCount includes the rooms that wait to repeat a failed write.
	writeCount int
	// done is nil once it has been called.
	done func()
}

// StartReport writes every copy to target, and then calls done. It abandons an earlier report.
func (a *Archive) StartReport(target roster.ReportTarget, owner Owner, done func()) {
	others := maps.Clone(a.copies)
	for _, room := range owner.Rooms {
		delete(others, room)
	}
	rooms := slices.Concat(owner.Rooms, slices.Sorted(maps.Keys(others)))
	a.report = &report{archive: a, target: target, refresh: owner.Refresh, unread: rooms, done: done}
	a.report.advance()
}

// EndReport follows the opening of the generation.
func (a *Archive) EndReport() { a.report = nil }

// RepeatReport reports again the copies with members whose owner hasFailed, if the report is otherwise finished. That owner
// may have begun to replace this node's report with its own, and left the room incomplete.
func (a *Archive) RepeatReport(hasFailed func(owner roster.Grant) bool) {
	r := a.report
	if r == nil || r.writeCount+len(r.unread) > 0 {
		return
	}
	for _, room := range slices.Sorted(maps.Keys(a.copies)) {
		if header := a.copies[room].Header; header.MemberCount > 0 && hasFailed(header.Owner) {
			r.unread = append(r.unread, room)
		}
	}
	r.advance()
}

func (r *report) addRoom(room string) {
	r.unread = append(r.unread, room)
	r.advance()
}

func (r *report) advance() {
	if r.archive.report != r {
		return
	}
	for r.writeCount < maxWriteCount && len(r.unwritten) > 0 {
		stored := r.unwritten[0]
		r.unwritten = r.unwritten[1:]
		r.refresh(stored.Room)
		if copied := r.archive.GetCopy(stored.Room); copied != nil && r.target.NeedsWrite(copied.Header, stored) {
			r.writeCount++
			roster.Restore(r.archive.loop, r.target, copied, stored, func(err error) { r.handleWrite(stored.Room, err) })
		}
	}
	// Headers that are read much earlier are more often outdated by another node's write.
	if !r.isReading && len(r.unread) > 0 && len(r.unwritten) <= maxWriteCount {
		r.isReading = true
		r.readHeaders()
	}
	if done := r.done; done != nil && r.writeCount+len(r.unread) == 0 {
		r.done = nil
		done()
	}
}

func (r *report) readHeaders() {
	rooms := r.unread[:min(len(r.unread), roster.MaxHeaderReadCount)]
	roster.ReadHeaders(r.target, rooms, func(headers []roster.Header, err error) {
		switch {
		case r.archive.report != r:
		case err != nil:
			r.archive.logger.Debug("room report failed", "firstRoom", rooms[0], "error", err)
			r.archive.loop.RunAfter(roster.RetryInterval, r.readHeaders)
		default:
			r.unread, r.unwritten, r.isReading = r.unread[len(rooms):], append(r.unwritten, headers...), false
			r.advance()
		}
	})
}

func (r *report) handleWrite(room string, err error) {
	if err == nil {
		r.writeCount--
		r.advance()
		return
	}
	r.archive.logger.Debug("room report failed", "room", room, "error", err)
	r.archive.loop.RunAfter(roster.RetryInterval, func() {
		r.writeCount--
		r.addRoom(room)
	})
}
