package gateway

import "github.com/curvato/steadycall/protocol"

// maxWholeRosterBytes takes 0.9 s at 300 kbps without compression. A client gives a connection up after 3 s without a whole message.
const maxWholeRosterBytes = 32 << 10

// sendRoster sends a Joined or a roster message, which grow with the room.
func (c *Connection) sendRoster(message []byte) {
	queue := &c.data
	if !queue.acceptsFragments || len(message) <= maxWholeRosterBytes {
		c.socket.Send(message)
		return
	}
	// The fragments of two messages must not alternate.
	for len(queue.parts) > 0 && queue.parts[0].isContinuation {
		c.sendDataPart()
	}
	c.socket.SendFragments(message)
	// The time of a data batch starts when the roster ahead of it has drained.
	queue.undrainedRosterCount++
	c.socket.RunWhenDrained(func() {
		if queue.undrainedRosterCount--; queue.drainTime != 0 {
			queue.drainTime = c.gateway.monitor.GetRunningTime()
		}
	})
}

// EncodeFragments returns the WebSocket messages of Socket.SendFragments.
func EncodeFragments(message []byte) (texts [][]byte) {
	for _, fragment := range protocol.SplitMessage(message) {
		texts = append(texts, protocol.ServerMessage{Fragment: &fragment}.Encode())
	}
	return texts
}
