package room

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// An event is retried with doubling delays, and holds up its room's later events meanwhile.
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = 15 * time.Second
	// MaxEventAge ends the retries. The store keeps each change until then, which
	// is about 700 MB if 72,000 members make 20 changes an hour each.
	MaxEventAge = time.Hour
	// progressDelay is how long the record of a delivery waits to share another
	// write. A longer one saves writes, and repeats more events after a takeover.
	progressDelay = 30 * time.Second
)

// Webhooks is shared by the rooms of a node.
type Webhooks struct {
	// PostEvent makes one attempt to deliver event, and later calls done on the loop.
	PostEvent func(event protocol.RoomEvent, done func(isRetryable bool, err error))
	Logger    *slog.Logger
	Counters  EventCounters
}

// EventCounters count webhook events by their outcome.
type EventCounters struct {
	Delivered uint64
	// Dropped counts the events that were refused, or reached MaxEventAge.
	Dropped uint64
}

// outbox delivers a room's committed changes as events, in order and at least once. Its
// progress is in the room's header, so the next owner continues from the roster's log.
type outbox struct {
	webhooks   *Webhooks
	roomName   string
	loop       *eventloop.Loop
	writer     *roster.Writer
	endedCalls *EndedCalls
	queue      []queuedEvent
	// memberCount and isReplacing describe the room after the latest queued change.
	memberCount              int
	isReplacing              bool
	retryDelay               time.Duration
	postTimer, progressTimer *eventloop.Timer
	isClosed                 bool
}

type queuedEvent struct {
	event      protocol.RoomEvent
	changeTime eventloop.Time
}

func (r *Room) openOutbox(webhooks *Webhooks) {
	writer, o := r.Writer, &r.outbox
	if webhooks == nil {
		writer.SetUnreportedVersion(0)
		return
	}
	*o = outbox{webhooks: webhooks, roomName: r.name, loop: r.loop, writer: writer, retryDelay: firstRetryDelay}
	o.endedCalls = &r.EndedCalls
	o.postTimer, o.progressTimer = r.loop.NewTimer(o.postOldest), r.loop.NewTimer(o.writeProgress)
	firstVersion := cmp.Or(writer.GetUnreportedVersion(), r.RosterVersion+1)
	writer.SetUnreportedVersion(firstVersion)
	r.EndedCalls.RemoveBefore(firstVersion)
	log := writer.Committed.GetLog()
	reportedCount := len(log)
	o.memberCount = writer.Committed.GetMemberCount()
	for ; reportedCount > 0 && log[reportedCount-1].Version >= firstVersion; reportedCount-- {
		o.memberCount -= log[reportedCount-1].GetMemberCountDelta()
	}
	o.isReplacing = reportedCount > 0 && log[reportedCount-1].Reason == protocol.LeaveReplaced
	o.addChanges(log[reportedCount:])
}

// GetEventBacklog returns the number of undelivered webhook events, and the age of the oldest.
func (r *Room) GetEventBacklog() (count int, age time.Duration) {
	if queue := r.outbox.queue; len(queue) > 0 {
		return len(queue), r.loop.Now().Sub(queue[0].changeTime)
	}
	return 0, 0
}

// HasUndeliveredEvents reports whether any webhook event waits.
func (r *Room) HasUndeliveredEvents() bool { return len(r.outbox.queue) > 0 }

func (o *outbox) addChanges(changes []roster.Change) {
	if o.webhooks == nil {
		return
	}
	for index := range changes {
		change := &changes[index]
		member := new(change.Record.ToMember())
		o.memberCount += change.GetMemberCountDelta()
		switch change.Kind {
		case protocol.ChangeJoin:
			if o.memberCount == 1 && !o.isReplacing {
				o.queueEvent(protocol.EventRoomStarted, change, nil)
			}
			o.queueEvent(protocol.EventMemberJoined, change, member)
		case protocol.ChangeUpdate:
			o.queueEvent(protocol.EventMemberUpdated, change, member)
		case protocol.ChangeLeave:
			o.queueEvent(protocol.EventMemberLeft, change, member)
			if o.memberCount == 0 && change.Reason != protocol.LeaveReplaced {
				o.queueEvent(protocol.EventRoomEnded, change, nil)
			}
		}
		o.isReplacing = change.Reason == protocol.LeaveReplaced
	}
}

func (o *outbox) queueEvent(kind protocol.RoomEventKind, change *roster.Change, member *protocol.Member) {
	// The time tells the change from one of an earlier room with the same name.
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %s", kind, change.Version, change.Time, o.roomName))
	o.queue = append(o.queue, queuedEvent{protocol.RoomEvent{
		ID: hex.EncodeToString(digest[:16]), Kind: kind, Room: o.roomName, RosterVersion: change.Version,
		Time: change.Time.ToStandard().UTC(), Member: member, Reason: change.Reason,
	}, o.loop.Now().Add(-o.writer.GetChangeAge(change))})
	if len(o.queue) == 1 {
		o.postTimer.SetAfter(0)
	}
}

func (o *outbox) postOldest() {
	event := o.queue[0].event
	if event.Kind == protocol.EventMemberLeft {
		if call := o.endedCalls.Get(event.Member.ID); call.MemberID != 0 {
			event.Quality = quality.SummarizeRecord(&call.Record)
		}
	}
	o.webhooks.PostEvent(event, o.handleResult)
}

func (o *outbox) handleResult(isRetryable bool, err error) {
	var delay time.Duration
	switch {
	case o.isClosed:
		return
	case err == nil:
		o.webhooks.Counters.Delivered++
		o.retryDelay = firstRetryDelay
		o.removeOldest()
	case !isRetryable:
		o.dropOldest(err)
	default:
		for len(o.queue) > 0 && o.loop.Now().Sub(o.queue[0].changeTime) > MaxEventAge {
			o.dropOldest(err)
		}
		delay, o.retryDelay = o.retryDelay, min(2*o.retryDelay, maxRetryDelay)
	}
	if len(o.queue) > 0 {
		o.postTimer.SetAfter(delay)
	}
}

func (o *outbox) dropOldest(cause error) {
	event := &o.queue[0].event
	o.webhooks.Counters.Dropped++
	o.webhooks.Logger.Warn("dropped a webhook event",
		"kind", event.Kind, "room", event.Room, "roster_version", event.RosterVersion, "error", cause)
	o.removeOldest()
}

func (o *outbox) removeOldest() {
	if event := o.queue[0].event; event.Kind == protocol.EventMemberLeft {
		o.endedCalls.Delete(event.Member.ID)
	}
	o.queue[0] = queuedEvent{}
	o.queue = o.queue[1:]
	o.writer.SetUnreportedVersion(o.getUnreportedVersion())
	o.progressTimer.SetAfter(progressDelay)
}

func (o *outbox) getUnreportedVersion() uint64 {
	if len(o.queue) > 0 {
		return o.queue[0].event.RosterVersion
	}
	return o.writer.Committed.GetVersion() + 1
}

func (o *outbox) writeProgress() {
	if o.writer.GetUnreportedVersion() != o.getUnreportedVersion() {
		o.writer.StageHeader()
	}
}

func (o *outbox) stopDelivery() {
	if o.webhooks != nil {
		o.isClosed = true
		o.postTimer.Stop()
		o.progressTimer.Stop()
	}
}
