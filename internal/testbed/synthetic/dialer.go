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
}

func (d recordingDialer) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	connection := &recordingConnection{ConnectionHandler: handler, recorder: d.recorder}
	connection.Connection = d.dialer.Dial(attempt, connection)
	return connection
}

type recordingConnection struct {
	sdk.Connection
	sdk.ConnectionHandler
	recorder *checker.Recorder
}

func (c *recordingConnection) Send(message *protocol.ClientMessage) {
	c.recorder.HandleClientMessage(message)
	c.Connection.Send(message)
}

func (c *recordingConnection) HandleMessage(message *protocol.ServerMessage) {
	c.recorder.HandleServerMessage(message)
	c.ConnectionHandler.HandleMessage(message)
}
