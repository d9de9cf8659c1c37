package room

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/protocol"
)

// budgetPollInterval is how late a room may learn that the budget allows its write.
const budgetPollInterval = 10 * time.Millisecond

// keyTimeout is how long a load waits for a gateway or the store to supply the key of another certificate. The room's
// messages wait meanwhile, and afterwards the entries of that key count as lost.
const keyTimeout = 10 * time.Second

// nodeData is the state for data messages that a node's rooms share.
type nodeData struct {
	loop   *eventloop.Loop
	budget *datalog.Budget
	// waiting holds the rooms that need a write, in the order of their turns.
	waiting []*Room
	timer   *eventloop.Timer
}

func newNodeData(loop *eventloop.Loop, rates datalog.Rates) *nodeData {
	d := &nodeData{loop: loop, budget: datalog.NewBudget(loop.Now(), rates)}
	d.timer = loop.NewTimer(d.startWrites)
	return d
}

func (d *nodeData) getBudget() *datalog.Budget {
	d.budget.Advance(d.loop.Now())
	return d.budget
}

func (d *nodeData) getDemand() wire.DataDemand {
	byteCount := 0
	for _, r := range d.waiting {
		byteCount += r.data.log.GetUnstoredBytes()
	}
	return d.getBudget().GetDemand(len(d.waiting), byteCount)
}

// dataWrite is a room's turn in the budget.
type dataWrite struct {
	// isWaiting means that the room is in nodeData.waiting, and isStaged that its turn has come.
	isWaiting, isStaged bool
	// reservedBytes have been taken from the budget for the staged write.
	reservedBytes int
}

// openDataLog follows the claim.
func (r *Room) openDataLog() {
	config := &r.service.config
	r.data.log = datalog.Open(r.writer.GetHeader(), r.data.inheritedStatus, config.GetMirror(r.name), config.DataKeys)
	r.writer.Messages = r
	page := r.writer.FirstMessagePage
	r.writer.FirstMessagePage = nil
	r.handleDataPage(page)
}

func (r *Room) handleDataPage(page []store.Entry) {
	if r.isClosed {
		return
	}
	lacksKey := func(stored store.Entry) bool { return r.service.config.DataKeys.LacksKey(stored.Value) }
	if r.data.keyWaitTime < keyTimeout && slices.ContainsFunc(page, lacksKey) {
		r.data.keyWaitTime += roster.RetryInterval
		r.loop.RunAfter(roster.RetryInterval, func() { r.handleDataPage(page) })
		return
	}
	remaining, err := r.data.log.HandlePage(r.loop.Now(), page)
	if err != nil {
		r.logger.Error("stored data messages are undecodable, and count as lost", "error", err)
	}
	if len(remaining) > 0 {
		r.loop.RunAfter(time.Microsecond, func() { r.handleDataPage(remaining) })
		return
	}
	if !r.data.log.IsLoaded() {
		r.readDataPage()
		return
	}
	r.holders.ScheduleCopies()
	for _, m := range r.members.ListValues() {
		if m.attachment != nil {
			m.attachment.startReading()
		}
	}
	// The roster's catch-up runs first, and puts each member's messages before its leave.
	r.loop.RunAfter(0, func() {
		if !r.isClosed {
			r.sendCommittedData()
			r.runDeferredData()
			r.requestDataWrite()
		}
	})
}

func (r *Room) readDataPage() {
	if r.isClosed {
		return
	}
	r.writer.ReadAsOwner(r.data.log.GetNextRead(), func(page []store.Entry, err error) {
		switch {
		case r.isClosed:
		case err != nil:
			r.loop.RunAfter(roster.RetryInterval, r.readDataPage)
		default:
			r.handleDataPage(page)
		}
	})
}

// requestDataWrite gives the room a turn in the budget, if its log needs one.
func (r *Room) requestDataWrite() {
	d, write, log := r.service.data, &r.data.write, r.data.log
	if !write.isWaiting && !write.isStaged && log.NeedsWrite(r.loop.Now()) {
		write.isWaiting, d.waiting = true, append(d.waiting, r)
		d.timer.SetNoLaterThan(r.loop.Now())
	}
}

// startWrites stages a transaction for each waiting room that the budget allows. The others keep their turns.
func (d *nodeData) startWrites() {
	now, budget := d.loop.Now(), d.getBudget()
	var remaining []*Room
	for _, r := range d.waiting {
		write, log := &r.data.write, r.data.log
		if r.isClosed || !log.NeedsWrite(now) {
			write.isWaiting = false
			continue
		}
		maxBytes := min(budget.GetInlineBytes(log.GetUnstoredBytes()), datalog.MaxEntryBytes)
		if !budget.HasEntry() || !log.CanWrite(now, maxBytes) {
			remaining = append(remaining, r)
			continue
		}
		budget.TakeEntry()
		budget.TakeBytes(maxBytes)
		*write = dataWrite{isStaged: true, reservedBytes: maxBytes}
		r.writer.StageHeader()
	}
	if d.waiting = remaining; len(remaining) > 0 {
		d.timer.SetAfter(budgetPollInterval)
	}
}

// TakeMessageWrite implements roster.MessageSource. Messages accompany any transaction without an entry of the budget.
func (r *Room) TakeMessageWrite() *roster.MessageWrite {
	budget, write, log := r.service.data.getBudget(), &r.data.write, r.data.log
	hasChanges := r.writer.Staged.GetVersion() > r.writer.Committed.GetVersion()
	budget.TakeBytes(-write.reservedBytes)
	maxBytes := datalog.MaxEntryBytes
	if hasChanges {
		budget.CountRosterWrite()
		maxBytes = datalog.MaxSharedEntryBytes
	}
	inlineBytes := min(max(write.reservedBytes, budget.GetInlineBytes(log.GetUnstoredBytes())), maxBytes)
	write.isStaged, write.reservedBytes = false, 0
	built := log.BuildWrite(r.loop.Now(), inlineBytes, func(id protocol.MemberID) bool { return id == 0 || r.members.Get(id) != nil })
	if built == nil {
		if !r.isClosed {
			r.requestDataWrite()
		}
		return nil
	}
	for _, operation := range built.Operations {
		budget.TakeBytes(len(operation.Value))
	}
	return built
}

// HandleMessageCommit implements roster.MessageSource.
func (r *Room) HandleMessageCommit() {
	data := &r.data
	data.log.HandleCommit(r.loop.Now())
	if r.isClosed {
		return
	}
	r.holders.ReplicateMessageCommit()
	r.sendCommittedData()
	count := 0
	for ; count < len(data.waiters) && data.waiters[count].index <= data.log.GetCommittedIndex(); count++ {
		data.waiters[count].callback()
	}
	data.waiters = slices.Delete(data.waiters, 0, count)
	r.requestDataWrite()
}
