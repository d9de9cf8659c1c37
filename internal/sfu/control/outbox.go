package control

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// An event is retried with doubling delays, and holds up its room's later events meanwhile.
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = 15 * time.Second
	// eventRetryPeriod is how long after an event was queued a failed attempt is repeated.
	eventRetryPeriod = 5 * time.Minute
	// maxEventWait bounds the log while attempts time out more slowly than events arise.
	// After a failed attempt, older events are dropped without one of their own.
	maxEventWait = time.Hour
	// progressDelay is how long the record of a delivery waits to share another
	// write. A longer one saves writes, and repeats more events after a crash.
	progressDelay = 5 * time.Second
)

// RoomEventKind is the type of a RoomEvent.
type RoomEventKind string

// The kinds of RoomEvent. A room starts with its first member and ends when it has none.
const (
	EventRoomStarted   RoomEventKind = "room-started"
	EventRoomEnded     RoomEventKind = "room-ended"
	EventMemberJoined  RoomEventKind = "member-joined"
	EventMemberUpdated RoomEventKind = "member-updated"
	EventMemberLeft    RoomEventKind = "member-left"
)

// RoomEvent is one committed event. RosterVersion orders the events of a room.
type RoomEvent struct {
	// ID is the same whichever owner delivers the event.
	ID            string        `json:"-"`
	Kind          RoomEventKind `json:"kind"`
	Room          string        `json:"room"`
	RosterVersion uint64        `json:"rosterVersion"`
	// Generation is the store's. A RosterVersion can repeat in another one.
	Generation string    `json:"generation"`
	Time       time.Time `json:"time"`
	// Member is nil for the room's own events.
	Member *protocol.Member     `json:"member,omitempty"`
	Reason protocol.LeaveReason `json:"reason,omitempty"`
}

// RetryAfterError is a failed delivery whose receiver has asked for no further attempt within Delay.
type RetryAfterError struct {
	Cause error
	Delay time.Duration
}

func (e *RetryAfterError) Error() string { return e.Cause.Error() }

// EventCounters count events by their outcome.
type EventCounters struct {
	Delivered uint64
	// Dropped counts the events that were refused with a final status, or whose retries ended.
	Dropped uint64
}

// outbox delivers a room's committed changes as events, in order and at least once. Its progress is in
// the room's header, so the next owner continues from the roster's log. The zero value delivers nothing.
type outbox struct {
	// room is nil unless the outbox is open.
	room  *room
	queue []queuedEvent
	// memberCount and isReplacing describe the room after the latest queued change.
	memberCount int
	isReplacing bool
	// stagedVersion is the unreported version of the latest write that writeProgress has caused.
	stagedVersion            uint64
	retryDelay               time.Duration
	postTimer, progressTimer *eventloop.Timer
}

type queuedEvent struct {
	RoomEvent
	// queueTime is on the monitor's running clock, so a pause of this node uses up no retries.
	queueTime eventloop.Time
}

// openOutbox queues the events that earlier owners may not have delivered.
func (r *room) openOutbox() {
	writer, o := r.writer, &r.outbox
	if r.node.config.PostRoomEvent == nil {
		writer.SetUnreportedVersion(0)
		return
	}
	*o = outbox{room: r, memberCount: writer.Committed.GetMemberCount(), retryDelay: firstRetryDelay}
	o.postTimer, o.progressTimer = r.node.loop.NewTimer(o.postOldest), r.node.loop.NewTimer(o.writeProgress)
	firstVersion := cmp.Or(writer.GetUnreportedVersion(), writer.Committed.GetVersion()+1)
	writer.SetUnreportedVersion(firstVersion)
	log := writer.Committed.GetLog()
	reportedCount := len(log)
	for ; reportedCount > 0 && log[reportedCount-1].Version >= firstVersion; reportedCount-- {
		o.memberCount -= log[reportedCount-1].GetMemberCountDelta()
	}
	o.isReplacing = reportedCount > 0 && log[reportedCount-1].Reason == protocol.LeaveReplaced
	o.addChanges(log[reportedCount:])
}

func (o *outbox) isEmpty() bool { return len(o.queue) == 0 }

// isAdvancing reports whether events wait, and the receiver has not failed since it last accepted one.
func (o *outbox) isAdvancing() bool { return !o.isEmpty() && o.retryDelay == firstRetryDelay }

func (o *outbox) addChanges(changes []roster.Change) {
	if o.room == nil {
		return
	}
	for _, change := range changes {
		o.memberCount += change.GetMemberCountDelta()
		switch change.Kind {
		case protocol.ChangeJoin:
			if o.memberCount == 1 && !o.isReplacing {
				o.queueEvent(EventRoomStarted, &change, nil)
			}
			o.queueEvent(EventMemberJoined, &change, &change.Record.Member)
		case protocol.ChangeUpdate:
			o.queueEvent(EventMemberUpdated, &change, &change.Record.Member)
		case protocol.ChangeLeave:
			o.queueEvent(EventMemberLeft, &change, &change.Record.Member)
			if o.memberCount == 0 && change.Reason != protocol.LeaveReplaced {
				o.queueEvent(EventRoomEnded, &change, nil)
			}
		}
		o.isReplacing = change.Reason == protocol.LeaveReplaced
	}
}

func (o *outbox) queueEvent(kind RoomEventKind, change *roster.Change, member *protocol.Member) {
	// The time tells the change from one that had the same version in a history that the store has lost.
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %s", kind, change.Version, change.Time, o.room.key.Name))
	if o.isEmpty() {
		o.postTimer.SetAfter(0)
	}
	o.queue = append(o.queue, queuedEvent{RoomEvent{
		ID: hex.EncodeToString(digest[:16]), Kind: kind, Room: o.room.key.Name, RosterVersion: change.Version,
		Time: change.Time.ToStandard().UTC(), Member: member, Reason: change.Reason,
		Generation: o.room.node.store.GetOpenRecord().ID,
	}, o.room.node.monitor.GetRunningTime()})
}

func (o *outbox) getOldestAge() time.Duration {
	return o.room.node.monitor.GetRunningTime().Sub(o.queue[0].queueTime)
}

func (o *outbox) postOldest() {
	isLastAttempt := o.getOldestAge() >= eventRetryPeriod
	o.room.node.config.PostRoomEvent(o.queue[0].RoomEvent, func(isRetryable bool, err error) {
		if o.room != nil {
			o.handleResult(isRetryable && !isLastAttempt, err)
		}
	})
}

func (o *outbox) handleResult(isRetried bool, err error) {
	var requestedDelay time.Duration
	if request, hasRequest := errors.AsType[*RetryAfterError](err); hasRequest {
		requestedDelay = min(max(request.Delay, 0), eventRetryPeriod)
	}
	switch {
	case err == nil:
		o.room.node.eventCounters.Delivered++
		o.retryDelay = firstRetryDelay
		o.removeOldest()
	case isRetried:
		o.postTimer.SetAfter(max(o.retryDelay, requestedDelay))
		o.retryDelay = min(2*o.retryDelay, maxRetryDelay)
		return
	default:
		o.dropOldest(err)
		for !o.isEmpty() && o.getOldestAge() > maxEventWait {
			o.dropOldest(err)
		}
	}
	if !o.isEmpty() {
		o.postTimer.SetAfter(requestedDelay)
	}
}

func (o *outbox) dropOldest(cause error) {
	event := &o.queue[0]
	o.room.node.eventCounters.Dropped++
	o.room.logger.Warn("dropped a webhook event", "kind", event.Kind, "roster_version", event.RosterVersion, "error", cause)
	o.removeOldest()
}

func (o *outbox) removeOldest() {
	o.queue[0] = queuedEvent{}
	o.queue = o.queue[1:]
	o.room.writer.SetUnreportedVersion(o.getUnreportedVersion())
	o.progressTimer.SetAfter(progressDelay)
}

func (o *outbox) getUnreportedVersion() uint64 {
	if o.isEmpty() {
		return o.room.writer.Committed.GetVersion() + 1
	}
	return o.queue[0].RosterVersion
}

// writeProgress records the deliveries so far, unless another write has done so.
func (o *outbox) writeProgress() {
	if o.room == nil {
		return
	}
	if version := o.getUnreportedVersion(); version != o.room.writer.GetUnreportedVersion() && version != o.stagedVersion {
		o.stagedVersion = version
		o.room.writer.StageHeader()
	}
}

func (o *outbox) close() {
	if o.room != nil {
		o.postTimer.Stop()
		o.progressTimer.Stop()
		*o = outbox{}
	}
}
