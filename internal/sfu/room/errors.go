package room

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/protocol"
)

const (
	// redirectDelay is short because the client may be waiting to rejoin.
	redirectDelay = time.Millisecond
	// dataBacklogDelay spaces the repetitions of data messages that the room cannot take yet.
	dataBacklogDelay = time.Second
)

func newUnavailableError(message string, delay time.Duration) *protocol.Error {
	return &protocol.Error{Code: protocol.ErrorUnavailable, Message: message, RetryAfterMillis: delay.Milliseconds()}
}

func newForbiddenError(right string) *protocol.Error {
	return &protocol.Error{
		Code: protocol.ErrorForbidden, Message: fmt.Sprintf("the member does not have the %s right", right),
	}
}

// NewNotFoundError refuses a request for a member that is not in the room.
func (r *Room) NewNotFoundError(id protocol.MemberID) *protocol.Error {
	message := fmt.Sprintf("member %d is not in room %q", id, r.name)
	return &protocol.Error{Code: protocol.ErrorNotFound, Message: message}
}
