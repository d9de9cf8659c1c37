// Package record defines what a black-box run writes down: everything that clients and the application send and
// receive, and the faults. It is the only input of the checker.
package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// Event is one line of the record. A message is dated before it is sent and after it is received, so a delay in the
// harness can hide a violation but not invent one.
type Event struct {
	// Time counts from the start of the run, like every other instant in the record.
	Time     time.Duration `json:"time"`
	Room     string        `json:"room,omitempty"`
	Identity string        `json:"identity,omitempty"`
	// Session names one join and everything that follows from it. It is the join's request ID.
	Session string `json:"session,omitempty"`
	// Connection numbers the WebSockets of the run. It is 0 for the events of an SDK, which hides them.
	Connection int64 `json:"connection,omitempty"`
	// TokenTime is the time at which the access token of a join was issued.
	TokenTime time.Duration `json:"tokenTime,omitempty"`

	Sent     *ClientMessage `json:"sent,omitempty"`
	Received *ServerMessage `json:"received,omitempty"`
	Audio    *Audio         `json:"audio,omitempty"`
	Call     *Call          `json:"call,omitempty"`
	Webhook  *Webhook       `json:"webhook,omitempty"`
	Fault    *Fault         `json:"fault,omitempty"`
	// Recording is dated at its start. The frames in its files are Audio events of RecorderIdentity, dated at their send times.
	Recording *Recording `json:"recording,omitempty"`
	// IsAbandoned marks a client that stops without a leave.
	IsAbandoned bool `json:"abandoned,omitempty"`
	// IsSettled marks a client that has stayed connected until all faults and messages have ended.
	IsSettled bool `json:"settled,omitempty"`
	// Failure describes a request without an answer, or a process that has crashed or is not ready.
	Failure string `json:"failure,omitempty"`
}

// Audio says that the session has heard a frame of Speaker which was sent at SendTime.
type Audio struct {
	Speaker  uint32        `json:"speaker"`
	SendTime time.Duration `json:"sendTime"`
}

// Recording is the manifest of one recording.
type Recording struct {
	Status  string        `json:"status"`
	EndTime time.Duration `json:"endTime"`
	// Gaps has the start and end time of each interruption, and of each loss in a track.
	Gaps [][2]time.Duration `json:"gaps,omitempty"`
}

// Call is a request of the server API, which ends at the event's time. Mutes turn off the microphone.
type Call struct {
	StartTime time.Duration `json:"startTime"`
	Gateway   string        `json:"gateway"`
	Operation string        `json:"operation"`
	// Command has the parameters of an operation of docs/hosts.md, and Text the body of "send-data".
	Command *Command `json:"command,omitempty"`
	Text    string   `json:"text,omitempty"`
	// Status is 0 if there was no response.
	Status int   `json:"status"`
	Reply  Reply `json:"reply"`
}

// Webhook is a request that the receiver has accepted.
type Webhook struct {
	ID          string      `json:"id"`
	IsAuthentic bool        `json:"authentic"`
	Body        WebhookBody `json:"body"`
}

// Loss says what a fault destroys.
type Loss string

const (
	// LossOfStore destroys every store disk. Some node keeps a copy of each room.
	LossOfStore Loss = "store"
	// LossSinceBackup ends every process, and restores a backup that was taken after the fault's start.
	LossSinceBackup Loss = "since-backup"
	// LossOfEverything ends every process and destroys every disk.
	LossOfEverything Loss = "everything"
)

// Fault is a fault, which ends at the event's time with every process ready.
type Fault struct {
	Name      string        `json:"name"`
	StartTime time.Duration `json:"startTime"`
	Steps     []string      `json:"steps,omitempty"`
	// Loss is empty if the fault destroys nothing that the store has confirmed.
	Loss Loss `json:"loss,omitempty"`
	// EndsNode says that a forwarding node was killed or drained.
	EndsNode bool `json:"endsNode,omitempty"`
	// LossTime lies between the last answer from the old disks and the first from the new ones.
	LossTime time.Duration `json:"lossTime,omitempty"`
}

// Recorder collects events in the order of their times. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	events    []*Event
}

// NewRecorder starts the clock of a run.
func NewRecorder() *Recorder { return &Recorder{startTime: time.Now()} }

// ReadClock returns the time since the start of the run.
func (r *Recorder) ReadClock() time.Duration { return time.Since(r.startTime) }

// ConvertTime returns instant on the clock of the run.
func (r *Recorder) ConvertTime(instant time.Time) time.Duration { return instant.Sub(r.startTime) }

// AddEvent dates and appends event. The caller must not change what it points to afterwards.
func (r *Recorder) AddEvent(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	event.Time = r.ReadClock()
	r.events = append(r.events, &event)
}

// InsertEvents adds events that already have their times.
func (r *Recorder) InsertEvents(events []*Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, events...)
	slices.SortStableFunc(r.events, func(a, b *Event) int { return cmp.Compare(a.Time, b.Time) })
}

// ListEvents returns the events so far.
func (r *Recorder) ListEvents() []*Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.events)
}

// FormatEvent returns the event's line in the record.
func FormatEvent(event *Event) string {
	text, _ := json.Marshal(event) // An Event has no value that JSON lacks.
	return string(text)
}

// WriteEvents writes one line of JSON for each event.
func WriteEvents(writer io.Writer, events []*Event) error {
	buffer := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffer)
	for _, event := range events {
		if err := encoder.Encode(event); err != nil {
			return err
		}
	}
	return buffer.Flush()
}

// ReadEvents reads the output of WriteEvents.
func ReadEvents(reader io.Reader) ([]*Event, error) {
	var events []*Event
	for decoder := json.NewDecoder(reader); decoder.More(); {
		event := &Event{}
		if err := decoder.Decode(event); err != nil {
			return nil, fmt.Errorf("event %d: %w", len(events)+1, err)
		}
		events = append(events, event)
	}
	return events, nil
}
