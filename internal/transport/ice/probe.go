package ice

import (
	"encoding/binary"

	"github.com/pion/stun/v4"
)

// ProbePath sends the next keepalive check of the preferred pair now, unless a check is pending.
// Unlike CheckNow it does not hasten the retransmissions, which would hide a loss.
func (a *Agent) ProbePath() {
	if p := a.preferred; p != nil && p.isValid && !p.check.isPending {
		a.startCheck(p, false)
		a.updatePairs()
	}
}

// GetRequestID returns the transaction ID of a packet that a Codec has encoded, and whether it is a request.
func GetRequestID(packet []byte) (id TransactionID, isRequest bool) {
	const idOffset = 8
	return TransactionID(packet[idOffset:]), binary.BigEndian.Uint16(packet) == stun.BindingRequest.Value()
}
