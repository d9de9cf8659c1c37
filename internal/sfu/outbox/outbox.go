// Package outbox turns a room's committed changes into webhook events, and delivers them.
//
// Invariants:
//   - Events leave in the order of their roster versions, with at most one attempt in flight.
//   - An event's ID depends only on its change, so it is the same at every owner.
//   - The header's unreported version never passes an event that has been neither delivered nor dropped.
//     The next owner continues from there in the roster's log, so delivery is at least once.
package outbox

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// An event is retried with doubling delays, and holds up its room's later events meanwhile.
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = 15 * time.Second
	// eventRetryPeriod is how long the receiver must have failed, and an event have waited, before a failure drops it.
	// A longer one covers longer outages, in which the store keeps every room's log and each ended room an owner.
	eventRetryPeriod = time.Hour
	// maxEventWait bounds the log while attempts time out more slowly than events arise. Once the receiver has failed
	// for that long, older events are dropped without an attempt of their own.
	maxEventWait = 2 * eventRetryPeriod
	// maxRequestedDelay bounds a Retry-After.
	maxRequestedDelay = 5 * time.Minute
	// progressDelay is how long the record of a delivery waits to share another
	// write. A longer one saves writes, and repeats more events after a crash.
	progressDelay = 5 * time.Second
	// The leave of a member in a further section waits up to callTimeout for that section's record of the call.
	callTimeout, callPollInterval = 2 * time.Second, 20 * time.Millisecond
)

// Config is the environment of an Outbox.
type Config struct {
	Loop   *eventloop.Loop
	Logger *slog.Logger
	Room   string
	// GetRunningTime is a clock that stops while the process is stalled.
	GetRunningTime func() eventloop.RunningTime
	GetGeneration  func() string
	// GetCall returns the ended call of the member with record, or nil.
	GetCall func(record *roster.Record) *calls.Call
	// PostEvent makes one attempt, and later calls done on Loop. If it is nil, the room has no events.
	PostEvent func(event Event, done func(isRetryable bool, err error))
	// Counters may be shared with other rooms.
	Counters *Counters
}

// Outbox holds the undelivered events of one room. The zero value is closed, and delivers nothing.
type Outbox struct {
	config Config
	// writer is nil unless the Outbox is open.
	writer *roster.Writer
	queue  []queuedEvent
	// memberCount and isReplacing describe the room after the latest queued change.
	memberCount int
	isReplacing bool
	// stagedVersion is the unreported version of the latest write that WriteProgress has caused.
	stagedVersion uint64
	retryDelay    time.Duration
	// failureTime is that of the first retryable failure since the receiver last accepted or refused an event, or 0.
	failureTime              eventloop.RunningTime
	postTimer, progressTimer *eventloop.Timer
}

// queuedEvent has no ID until it is posted, because a takeover can queue thousands in one callback.
type queuedEvent struct {
	Event
	record     *roster.Record
	changeTime eventloop.WallTime
	// queueTime is from Config.GetRunningTime, so a pause of this node uses up no retries.
	queueTime eventloop.RunningTime
}

// Open queues the events that earlier owners may not have delivered.
func (o *Outbox) Open(config Config, writer *roster.Writer) {
	if config.PostEvent == nil {
		writer.SetUnreportedVersion(0)
		return
	}
	*o = Outbox{config: config, writer: writer, memberCount: writer.Committed.GetMemberCount(), retryDelay: firstRetryDelay}
	o.postTimer, o.progressTimer = config.Loop.NewTimer(o.postOldest), config.Loop.NewTimer(o.WriteProgress)
	firstVersion := cmp.Or(writer.GetUnreportedVersion(), writer.Committed.GetVersion()+1)
	writer.SetUnreportedVersion(firstVersion)
	log := writer.Committed.GetLog()
	reportedCount := len(log)
	for ; reportedCount > 0 && log[reportedCount-1].Version >= firstVersion; reportedCount-- {
		o.memberCount -= log[reportedCount-1].GetMemberCountDelta()
	}
	o.isReplacing = reportedCount > 0 && log[reportedCount-1].Reason == protocol.LeaveReplaced
	o.AddChanges(log[reportedCount:])
}

// IsEmpty reports whether no event waits.
func (o *Outbox) IsEmpty() bool { return len(o.queue) == 0 }

// IsAdvancing reports whether events wait, and the receiver has not failed since it last accepted one.
func (o *Outbox) IsAdvancing() bool { return !o.IsEmpty() && o.retryDelay == firstRetryDelay }

// ListCalls returns the known calls of the leaves that wait.
func (o *Outbox) ListCalls() (ended []*calls.Call) {
	for index := range o.queue {
		if event := &o.queue[index]; event.Kind == EventMemberLeft {
			if call := o.config.GetCall(event.record); call != nil {
				ended = append(ended, call)
			}
		}
	}
	return ended
}

// AddChanges queues the events of changes, which have just committed.
func (o *Outbox) AddChanges(changes []roster.Change) {
	if o.writer == nil {
		return
	}
	o.queue = slices.Grow(o.queue, len(changes))
	for _, change := range changes {
		o.memberCount += change.GetMemberCountDelta()
		switch change.Kind {
		case protocol.ChangeJoin:
			if o.memberCount == 1 && !o.isReplacing {
				o.queueEvent(EventRoomStarted, &change, nil)
			}
			o.queueEvent(EventMemberJoined, &change, &change.Record.Member)
		case protocol.ChangeUpdate:
			if change.Meeting == nil {
				o.queueEvent(EventMemberUpdated, &change, &change.Record.Member)
			} else {
				o.queueEvent(EventRoomUpdated, &change, nil)
				o.queue[len(o.queue)-1].RoomState = change.Meeting.RoomState
			}
		case protocol.ChangeLeave:
			o.queueEvent(EventMemberLeft, &change, &change.Record.Member)
			if o.memberCount == 0 && change.Reason != protocol.LeaveReplaced {
				o.queueEvent(EventRoomEnded, &change, nil)
			}
		}
		o.isReplacing = change.Reason == protocol.LeaveReplaced
	}
}

func (o *Outbox) queueEvent(kind EventKind, change *roster.Change, member *protocol.Member) {
	if o.IsEmpty() {
		o.postTimer.SetAfter(0)
	}
	o.queue = append(o.queue, queuedEvent{Event{
		Kind: kind, Room: o.config.Room, RosterVersion: change.Version,
		Time: change.Time.ToStandard().UTC(), Member: member, Reason: change.Reason,
		Generation: o.config.GetGeneration(),
	}, &change.Record, change.Time, o.config.GetRunningTime()})
}

func (e queuedEvent) buildEvent() Event {
	// The time tells the change from one that had the same version in a history that the store has lost.
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %s", e.Kind, e.RosterVersion, e.changeTime, e.Room))
	e.ID = hex.EncodeToString(digest[:16])
	return e.Event
}

func (o *Outbox) getOldestAge() time.Duration {
	return o.config.GetRunningTime().Sub(o.queue[0].queueTime)
}

func (o *Outbox) postOldest() {
	if event := &o.queue[0]; event.Kind == EventMemberLeft && event.Call == nil {
		if call := o.config.GetCall(event.record); call != nil {
			ended := *call
			ended.Reason = event.Reason
			event.Call = ended.Summarize()
		} else if event.record.Section != 0 && o.getOldestAge() < callTimeout {
			o.postTimer.SetAfter(callPollInterval)
			return
		}
	}
	startTime := o.config.GetRunningTime()
	o.config.PostEvent(o.queue[0].buildEvent(), func(isRetryable bool, err error) {
		if o.writer != nil {
			o.handleResult(startTime, isRetryable, err)
		}
	})
}

// handleResult takes that of the attempt from startTime.
func (o *Outbox) handleResult(startTime eventloop.RunningTime, isRetryable bool, err error) {
	// outage is how long every attempt has failed.
	var outage time.Duration
	if err != nil && isRetryable {
		o.failureTime = cmp.Or(o.failureTime, startTime)
		outage = startTime.Sub(o.failureTime)
	} else {
		o.failureTime = 0
	}
	var requestedDelay time.Duration
	if request, hasRequest := errors.AsType[*RetryAfterError](err); hasRequest {
		requestedDelay = min(max(request.Delay, 0), maxRequestedDelay)
	}
	switch {
	case err == nil:
		o.config.Counters.Delivered++
		o.retryDelay = firstRetryDelay
		o.removeOldest()
	case isRetryable && min(outage, startTime.Sub(o.queue[0].queueTime)) < eventRetryPeriod:
		o.postTimer.SetAfter(max(o.retryDelay, requestedDelay))
		o.retryDelay = min(2*o.retryDelay, maxRetryDelay)
		return
	default:
		o.dropOldest(err)
		for !o.IsEmpty() && min(outage, o.getOldestAge()) > maxEventWait {
			o.dropOldest(err)
		}
	}
	if !o.IsEmpty() {
		o.postTimer.SetAfter(requestedDelay)
	}
}

func (o *Outbox) dropOldest(cause error) {
	event := &o.queue[0]
	o.config.Counters.Dropped++
	o.config.Logger.Warn("dropped a webhook event", "kind", event.Kind, "roster_version", event.RosterVersion, "error", cause)
	o.removeOldest()
}

func (o *Outbox) removeOldest() {
	o.queue[0] = queuedEvent{}
	o.queue = o.queue[1:]
	o.writer.SetUnreportedVersion(o.getUnreportedVersion())
	o.progressTimer.SetNoLaterThan(o.config.Loop.Now().Add(progressDelay))
}

func (o *Outbox) getUnreportedVersion() uint64 {
	if o.IsEmpty() {
		return o.writer.Committed.GetVersion() + 1
	}
	return o.queue[0].RosterVersion
}

// WriteProgress records the deliveries so far, unless another write has done so.
func (o *Outbox) WriteProgress() {
	if o.writer == nil {
		return
	}
	if version := o.getUnreportedVersion(); version != o.writer.GetUnreportedVersion() && version != o.stagedVersion {
		o.stagedVersion = version
		o.writer.StageHeader()
	}
}

// Close discards the waiting events, which the next owner delivers.
func (o *Outbox) Close() {
	if o.writer != nil {
		o.postTimer.Stop()
		o.progressTimer.Stop()
		*o = Outbox{}
	}
}
