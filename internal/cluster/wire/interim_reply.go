package wire

import "github.com/curvato/steadycall/internal/platform/eventloop"

// InterimReply answers a Heartbeat ahead of its HeartbeatReply, while the node's loops are behind.
// It shows that the node is busy and has not failed. It proves nothing about the state of its rooms.
type InterimReply struct {
	// SendTime repeats that of the Heartbeat.
	SendTime eventloop.Time
	// LagMillis is how far the control loop, or the slowest media worker, is behind.
	LagMillis int
}

// Responder is a Handler that can answer a Heartbeat off its loop. The Heartbeat still goes to HandleEnvelope.
type Responder interface {
	// AnswerHeartbeat returns nil if no InterimReply is due at now. It is safe for concurrent use.
	AnswerHeartbeat(now eventloop.Time, heartbeat *Heartbeat) *InterimReply
}
