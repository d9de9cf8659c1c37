package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

// leaveWriteTimeout bounds the delay after a context's end. The write takes microseconds unless the socket is blocked.
const leaveWriteTimeout = 100 * time.Millisecond

// ErrDataUnconfirmed is part of the error of a Leave that has ended before every data message was acknowledged.
var ErrDataUnconfirmed = errors.New("data messages are unacknowledged")

// Room is one member's connection to a call. Its methods are safe for concurrent use.
type Room struct {
	runner   *udp.Runner
	core     *sdk.Client
	dialer   *wsdialer.Dialer
	delivery *delivery
	joined   chan struct{}
	// done is closed when the loop has ended; core and err are read-only from then on.
	done chan struct{}
	stop context.CancelFunc
	err  error
	// retryCause is why the latest attempt to join failed.
	retryCause error
	// dataErr is set if the Room has ended with unacknowledged data messages.
	dataErr error
	// hasLeft means that the server has acknowledged the leave.
	hasLeft bool
	// connection is the latest SessionConnected.
	connection Event
	// speakers is the server's latest list.
	speakers                     protocol.Speakers
	audioClock, screenAudioClock audioClock
	canPublish, isRecording      bool
	// declaredSources are those that Options.Publishing or any SetPublishing has listed.
	declaredSources protocol.Publishing
}

func (r *Room) handleEvent(event sdk.Event) {
	switch event := event.(type) {
	case sdk.Joined:
		r.canPublish = event.Rights.CanPublish
		close(r.joined)
	case sdk.RightsChanged:
		r.canPublish = event.Rights.CanPublish
		// The messages that a demotion has discarded are not those of a later Leave.
		r.dataErr = nil
	case sdk.Acknowledged:
		r.hasLeft = r.hasLeft || event.Ack.HasLeft
	case sdk.Refused:
		r.retryCause = &event.Error
	case sdk.DataUnconfirmed:
		r.dataErr = fmt.Errorf("%w: the last %d may not have been delivered", ErrDataUnconfirmed, len(event.Messages))
	case sdk.Closed:
		if event.Error != nil {
			r.err = event.Error
		}
		r.stop()
	case sdk.Rejoined:
		// A new session has reported its own handshake.
		if event.HasKeptSession {
			r.delivery.queueEvent(r.connection)
		}
		return
	case sdk.SessionConnected:
		r.connection = copyEvent(event)
	case sdk.SpeakersChanged:
		r.speakers = event.Speakers
		r.reportSpeakers()
		return
	}
	r.delivery.queueEvent(copyEvent(event))
	r.reportRecording(event)
	if r.affectsSpeakers(event) {
		r.reportSpeakers()
	}
}

// runOnLoop calls action on the Room's loop and waits for it. It returns ErrClosed if the loop has ended.
func (r *Room) runOnLoop(action func() error) error {
	result := make(chan error, 1)
	r.runner.Post(func() { result <- action() })
	select {
	case err := <-result:
		return err
	case <-r.done:
		if len(result) > 0 {
			return <-result
		}
		return ErrClosed
	}
}

// GetMemberID returns the ID of the Room's own roster entry.
func (r *Room) GetMemberID() (memberID protocol.MemberID) {
	if r.runOnLoop(func() error { memberID = r.core.GetMemberID(); return nil }) != nil {
		return r.core.GetMemberID()
	}
	return memberID
}

// GetMembers returns the roster in join order, or nil after the Room has ended.
func (r *Room) GetMembers() (members []protocol.Member) {
	_ = r.runOnLoop(func() error {
		snapshot, _ := r.core.GetRoster()
		members = append(members, snapshot...)
		return nil
	})
	return members
}

// SendData sends UTF-8 text once and in order to the recipients, or to every other member if there are none.
func (r *Room) SendData(topic, text string, recipients ...protocol.MemberID) error {
	return r.runOnLoop(func() error { return r.core.SendData(topic, text, recipients) })
}

// SendUnreliableData is SendData for up to 4 KiB that may be dropped: it has no order, acknowledgement or replay, and
// continues while the store is down. It suits reactions, cursors and captions.
func (r *Room) SendUnreliableData(topic, text string, recipients ...protocol.MemberID) error {
	return r.runOnLoop(func() error { return r.core.SendUnreliableData(topic, text, recipients) })
}

// HandleNetworkChange tells the Room that this machine's address has changed,
// so that it moves the call without waiting for a timeout.
func (r *Room) HandleNetworkChange() { r.runner.Post(r.core.HandleNetworkChange) }

// Leave waits until the data messages and commands are acknowledged, removes the member, and returns when that is committed.
// If ctx ends first it sends those commands and the leave at once, and closes the Room. After any other end of the Room it returns an error.
func (r *Room) Leave(ctx context.Context) (err error) {
	defer func() {
		if r.dataErr != nil {
			err = errors.Join(err, r.dataErr)
		}
	}()
	r.runner.Post(r.core.Leave)
	select {
	case <-r.done:
		err = cmp.Or(r.err, ErrClosed)
	case <-ctx.Done():
		r.abandon()
		err = fmt.Errorf("leave the room: %w", ctx.Err())
	}
	if r.hasLeft {
		return nil
	}
	return err
}

// abandon ends the Room after a leave whose answer it does not await.
func (r *Room) abandon() {
	r.runner.Post(r.core.Abandon)
	<-r.done
	r.dialer.WaitForLeave(leaveWriteTimeout)
}

// Close ends the Room without telling the server, which removes the member after a timeout.
func (r *Room) Close() {
	r.runner.Post(r.core.Close)
	<-r.done
}

// Done is closed when the Room has ended.
func (r *Room) Done() <-chan struct{} { return r.done }

// GetReturnToken returns an Options.ReturnToken that works for about 10 minutes from the member's leave or timeout.
// It is empty before Done.
func (r *Room) GetReturnToken() string {
	select {
	case <-r.done:
		return r.core.GetResumeToken()
	default:
		return ""
	}
}

// GetError returns why the server ended the Room, as a *protocol.Error. It is
// nil before Done, and after Leave or Close.
func (r *Room) GetError() error {
	select {
	case <-r.done:
		return r.err
	default:
		return nil
	}
}
