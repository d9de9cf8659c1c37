package roster

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// LogPageSize changes take about 700 KB in the store. Larger pages load a long log sooner, and delay other transactions.
	LogPageSize = 2048
	// decodeStepSize entries take about 2 ms to decode.
	decodeStepSize = 512
	// maxPageAttempts bounds the consecutive failures of one page, after which the pages before it are discarded.
	maxPageAttempts = 5
)

// loader reads a room in transactions of bounded size, while its owner may write. It reads the log backwards,
// and the members with the last page: a change that leaves the log meanwhile is in their keys by then.
type loader struct {
	loop   *eventloop.Loop
	source store.Store
	// header is the room's state at the start. isExclusive makes any later write an ErrConflict.
	header      Header
	isExclusive bool
	done        func(Copy, error)

	// pages holds the log in version order, from firstVersion to lastVersion.
	pages                     [][]Change
	firstVersion, lastVersion uint64
	hasReachedLogStart        bool
	failureCount              int
}

func newLoader(loop *eventloop.Loop, source store.Store, header Header, done func(Copy, error)) *loader {
	return &loader{loop: loop, source: source, header: header, done: done, firstVersion: header.Version + 1, lastVersion: header.Version}
}

// getPageStart returns the first version of the next page, or 0 if that is the last.
func (l *loader) getPageStart() uint64 {
	if l.hasReachedLogStart || l.firstVersion <= LogPageSize {
		return 0
	}
	return l.firstVersion - LogPageSize
}

// newOperations returns the reads whose result handlePage takes.
func (l *loader) newOperations() []store.Operation {
	room, start := l.header.Room, l.getPageStart()
	operations := []store.Operation{
		newHeaderGet(room),
		{Kind: store.Get, Key: getLogKey(room, start), End: getLogKey(room, l.firstVersion)},
		{Kind: store.Get, Key: getLogKey(room, l.lastVersion+1), End: store.GetPrefixEnd(getLogPrefix(room))},
	}
	if start == 0 {
		operations = append(operations, schema.NewPrefixOperation(store.Get, getMemberPrefix(room)), schema.NewPrefixOperation(store.Get, schema.GetRemovalPrefix(room)))
		operations = append(operations, schema.NewPrefixOperation(store.Get, getAttemptsPrefix(room)))
	}
	return operations
}

func (l *loader) readPage() {
	l.source.Execute(store.Transaction{Then: l.newOperations()}, func(result store.Result, err error) {
		if err == nil {
			l.failureCount = 0
			l.handlePage(result.Entries)
		} else if l.failureCount++; l.failureCount < maxPageAttempts && len(l.pages) > 0 {
			l.loop.RunAfter(RetryInterval, l.readPage)
		} else {
			l.done(Copy{}, err)
		}
	})
}

// decodeInSteps passes the records of entries to next, or fails l. It lets the loop do other work after each decodeStepSize.
func decodeInSteps[T any](l *loader, entries []store.Entry, next func([]T)) {
	records := make([]T, 0, len(entries))
	var runStep func()
	runStep = func() {
		step := entries[len(records):min(len(entries), len(records)+decodeStepSize)]
		decoded, err := schema.DecodeAll[T](step)
		switch records = append(records, decoded...); {
		case err != nil:
			l.done(Copy{}, err)
		case len(step) == decodeStepSize:
			l.loop.RunAfter(eventloop.StepDelay, runStep)
		default:
			next(records)
		}
	}
	runStep()
}

func (l *loader) handlePage(entries [][]store.Entry) {
	decodeInSteps(l, entries[1], func(older []Change) { l.addPage(entries, older) })
}

// finishLoad takes the entries of the last page.
func (l *loader) finishLoad(header Header, entries [][]store.Entry) {
	decodeInSteps(l, entries[3], func(members []Record) {
		decodeInSteps(l, entries[5], func(attempts []Attempts) {
			removals, err := parseRemovals(entries[4])
			loaded := Copy{Header: header, Members: members, Removals: removals, Attempts: attempts}
			l.applyPages(loaded, err)
		})
	})
}

// applyPages makes the pages the log of loaded, applies them in steps, and ends the load.
func (l *loader) applyPages(loaded Copy, err error) {
	loaded.Log = slices.Concat(l.pages...)
	loaded.upgradeFormat()
	hasLeft := map[protocol.MemberID]bool{}
	eventloop.VisitInSteps(l.loop, loaded.Log, func(change Change) { loaded.applyToMember(&change, hasLeft) }, func() {
		loaded.deleteMembers(hasLeft)
		l.done(loaded, err)
	})
}

func (l *loader) addPage(entries [][]store.Entry, older []Change) {
	start := l.getPageStart()
	header, err := l.addChanges(entries, older)
	switch lost := l.header.LostVersions; {
	case err != nil:
		l.done(Copy{}, err)
		return
	case start == 0:
		l.finishLoad(header, entries)
		return
	case lost.Contains(start):
		l.firstVersion = lost.After + 1
	default:
		// A page is short at the log's start, or if it contains the skipped versions.
		l.hasReachedLogStart = len(older) < LogPageSize && (lost.Until < start || lost.After >= l.firstVersion-1)
		l.firstVersion = start
	}
	l.readPage()
}

func (l *loader) addChanges(entries [][]store.Entry, older []Change) (header Header, err error) {
	if header, err = parseHeader(entries[0]); err != nil {
		return Header{}, err
	}
	if header.IsIncomplete {
		return Header{}, ErrIncomplete
	}
	// The first page does not depend on an earlier one.
	isOtherRoom := len(l.pages) > 0 && header.CreationTime != l.header.CreationTime
	if isOtherRoom || header.Version < l.lastVersion || l.isExclusive && header.Encoded != l.header.Encoded {
		return Header{}, ErrConflict
	}
	newer, err := schema.DecodeAll[Change](entries[2])
	l.pages, l.lastVersion = slices.Concat([][]Change{older}, l.pages, [][]Change{newer}), header.Version
	return header, err
}
