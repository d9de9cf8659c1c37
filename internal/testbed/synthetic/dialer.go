package synthetic

import (
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/protocol"
)

// recordingDialer shows the client's signalling to the recorder.
type recordingDialer struct {
	dialer   sdk.Dialer
	recorder *checker.Recorder
	// omitsApplied makes the client acknowledge no restriction, like an SDK of an earlier release.
	omitsApplied bool
	// latest is the connection that was dialled last, or nil.
	latest *recordingConnection
}

func (d *recordingDialer) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	connection := &recordingConnection{ConnectionHandler: handler, recorder: d.recorder.NewConnection(), omitsApplied: d.omitsApplied}
	connection.Connection, d.latest = d.dialer.Dial(attempt, connection), connection
	return connection
}

// resetConnection closes the latest connection at both ends, as a proxy does.
func (d *recordingDialer) resetConnection() {
	if connection := d.latest; connection != nil {
		d.latest = nil
		connection.Close()
		connection.HandleClose()
	}
}

type recordingConnection struct {
	sdk.Connection
	sdk.ConnectionHandler
	recorder     *checker.ConnectionRecorder
	omitsApplied bool
}

func (c *recordingConnection) Send(message *protocol.ClientMessage) {
	if message.Applied != nil && c.omitsApplied {
		return
	}
	c.recorder.HandleClientMessage(message)
	c.Connection.Send(message)
}

func (c *recordingConnection) HandleMessage(message *protocol.ServerMessage) {
	c.recorder.HandleServerMessage(message)
	c.ConnectionHandler.HandleMessage(message)
}

func (c *recordingConnection) Close() {
	c.recorder.HandleClientClose()
	c.Connection.Close()
}
