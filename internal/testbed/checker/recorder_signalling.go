package checker

import (
	"hash/crc32"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// SentMessage is a reliable data message. Its sequence is its position in Record.SentMessages plus 1.
type SentMessage struct {
	At, EchoAt time.Duration
	Checksum   uint32
	// Recipients is empty for a message to everyone.
	Recipients []protocol.MemberID
	// Index is that of its echo, or 0 if the echo had none.
	Index uint64
}

// Delivery is a reliable data message that the client handed to its application, or a notice of a gap.
type Delivery struct {
	At    time.Duration
	IsGap bool
	// Sender is an identity.
	Sender             string
	Sequence, Checksum uint32
	Index              uint64
}

// ConnectionRecorder records one signalling connection of a participant.
type ConnectionRecorder struct {
	recorder *Recorder
	// requestAt is when the connection's join or resume was sent.
	requestAt time.Duration
	isClosed  bool
}

// NewConnection returns the recorder of a connection that the client has just dialled.
func (r *Recorder) NewConnection() *ConnectionRecorder { return &ConnectionRecorder{recorder: r} }

// HandleConnectionOpen records the end of a signalling connection's handshakes.
func (r *Recorder) HandleConnectionOpen() {
	if r.record.History.JoinAckAt == scenario.Forever {
		r.record.Setup.ConnectionAt = r.getElapsed()
	}
}

// HandleClientMessage records a message that the client hands to the connection.
func (c *ConnectionRecorder) HandleClientMessage(message *protocol.ClientMessage) {
	c.recorder.HandleClientMessage(message)
	if message.Join != nil || message.Resume != nil {
		c.requestAt = c.recorder.getElapsed()
	}
}

// HandleClientClose records that the client has closed the connection. An echo that still arrives acknowledges nothing.
func (c *ConnectionRecorder) HandleClientClose() { c.isClosed = true }

// HandleServerMessage records a message before the client handles it.
func (c *ConnectionRecorder) HandleServerMessage(message *protocol.ServerMessage) {
	r := c.recorder
	r.HandleServerMessage(message)
	if history := &r.record.History; message.Joined != nil && !message.Joined.IsProvisional && c.requestAt > history.LastConfirmation.Start {
		history.LastConfirmation = Span{c.requestAt, r.getElapsed()}
	}
	if message.Joined != nil {
		r.generation = message.Joined.Generation
	}
	if takeover := message.Takeover; takeover != nil && takeover.FailureAgeMillis == 0 {
		r.record.PlannedEpochs = append(r.record.PlannedEpochs, profile.Epoch(takeover.Epoch))
	}
	data := message.Data
	if data != nil && data.From == r.record.History.MemberID && !bool(data.IsUnreliable) && !c.isClosed {
		r.handleEcho(data)
	}
}

// HandleSentMessage records a reliable data message that the client has accepted from its application.
func (r *Recorder) HandleSentMessage(text string, recipients []protocol.MemberID) {
	r.record.SentMessages = append(r.record.SentMessages, SentMessage{
		At: r.getElapsed(), EchoAt: scenario.Forever, Checksum: crc32.ChecksumIEEE([]byte(text)), Recipients: recipients,
	})
}

// handleEcho acknowledges the message with echo.Sequence and those before it.
func (r *Recorder) handleEcho(echo *protocol.Data) {
	now, sent := r.getElapsed(), r.record.SentMessages
	if echo.Sequence == 0 || int(echo.Sequence) > len(sent) {
		r.addViolation(PromiseDataMessages, now, "an echo has sequence %d, expected 1 to %d", echo.Sequence, len(sent))
		return
	}
	for index := int(echo.Sequence) - 1; index >= 0 && sent[index].EchoAt == scenario.Forever; index-- {
		sent[index].EchoAt = now
	}
	if message := &sent[echo.Sequence-1]; message.Index == 0 {
		message.Index = echo.Index
	}
}

func (r *Recorder) handleDataEvent(event sdk.Event) {
	switch event := event.(type) {
	case sdk.DataReceived:
		data := &event.Data
		if data.IsUnreliable {
			r.handleUnreliableMessage(data)
			return
		}
		r.record.Deliveries = append(r.record.Deliveries, Delivery{
			At: r.getElapsed(), Sender: data.FromIdentity, Sequence: data.Sequence, Index: data.Index,
			Checksum: crc32.ChecksumIEEE([]byte(data.Text)),
		})
	case sdk.DataLost:
		r.record.Deliveries = append(r.record.Deliveries, Delivery{At: r.getElapsed(), IsGap: true})
	}
}

// FormatUnreliableText returns the text of an unreliable data message that the participant sends now.
func (r *Recorder) FormatUnreliableText() string { return r.getElapsed().String() }

func (r *Recorder) handleUnreliableMessage(data *protocol.Data) {
	sentAt, err := time.ParseDuration(data.Text)
	if err != nil {
		r.addViolation(PromiseDataMessages, r.getElapsed(), "received an unreliable message that %s did not send", data.FromIdentity)
	}
	if r.record.UnreliableSendTimes == nil {
		r.record.UnreliableSendTimes = map[string]time.Duration{}
	}
	r.record.UnreliableSendTimes[data.FromIdentity] = max(r.record.UnreliableSendTimes[data.FromIdentity], sentAt)
}

// noteCapture raises lastCaptureAt to the capture time of a frame that was sent to the client. A client that
// has closed its session cannot read the frame, so that does not count.
func (r *Recorder) noteCapture(lastCaptureAt *time.Duration, captureAt time.Duration) {
	if r.record.EndAt == scenario.Forever {
		*lastCaptureAt = max(*lastCaptureAt, captureAt)
	}
}
