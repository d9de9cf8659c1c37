package protocol

import "fmt"

// ErrorCode is the machine-readable cause of an Error.
type ErrorCode string

// The error codes.
const (
	ErrorBadRequest   ErrorCode = "bad-request"
	ErrorTooLarge     ErrorCode = "too-large"
	ErrorRateLimited  ErrorCode = "rate-limited"
	ErrorInvalidToken ErrorCode = "invalid-token"
	ErrorTokenExpired ErrorCode = "token-expired"
	ErrorForbidden    ErrorCode = "forbidden"
	// ErrorRoomLocked refuses a join because of RoomState.IsLocked.
	ErrorRoomLocked ErrorCode = "room-locked"
	// ErrorNotFound refuses a server API request for an absent room, member or node.
	ErrorNotFound ErrorCode = "not-found"
	// ErrorNoCapacity refuses a join because the cluster or the room's node is full.
	ErrorNoCapacity ErrorCode = "no-capacity"
	// ErrorNoRecorder refuses ActionStartRecording because no recorder has joined.
	ErrorNoRecorder ErrorCode = "no-recorder"
	// ErrorUnavailable refuses a join because the store or the owner is unreachable.
	ErrorUnavailable ErrorCode = "unavailable"
	// ErrorLeft means that the member is no longer in the roster; see Error.LeaveReason.
	ErrorLeft ErrorCode = "left"
	// ErrorStaleAttempt closes a connection that a later Attempt has superseded.
	ErrorStaleAttempt ErrorCode = "stale-attempt"
)

// Error reports a refused message.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// IsFatal means that the server closes the connection after this message.
	IsFatal bool `json:"fatal,omitempty"`
	// RetryAfterMillis, if positive, is when the same request may be repeated.
	RetryAfterMillis int64 `json:"retryAfterMs,omitempty"`
	// IsCutOff means that a partition has probably cut off the gateways near this one too.
	IsCutOff bool `json:"cutOff,omitempty"`
	// HasDataGap, with ErrorLeft, means that the client has missed data messages from before the leave.
	HasDataGap bool `json:"dataGap,omitempty"`
	// LeaveReason and RosterVersion describe the committed leave behind ErrorLeft.
	LeaveReason   LeaveReason `json:"leaveReason,omitempty"`
	RosterVersion uint64      `json:"rosterVersion,omitempty"`
	// CommandSequence and RevokesTokens are those of the leave's RosterChange.
	CommandSequence uint32 `json:"commandSequence,omitempty"`
	RevokesTokens   bool   `json:"revoked,omitempty"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s: %s", e.Code, e.Message) }

// unavailableRetryMillis is short because a server's own timeout has already spaced the attempts.
const unavailableRetryMillis = 250

// NewCutOffError returns the fatal Error that sends a client to a distant gateway.
func NewCutOffError(message string) *Error {
	refusal := NewUnavailableError(message)
	refusal.IsCutOff = true
	return refusal
}

// NewUnavailableError returns the fatal Error that sends a client to the next gateway.
func NewUnavailableError(message string) *Error {
	return &Error{Code: ErrorUnavailable, Message: message, IsFatal: true, RetryAfterMillis: unavailableRetryMillis}
}
