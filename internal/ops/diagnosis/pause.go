package diagnosis

import (
	"cmp"

	"github.com/curvato/steadycall/protocol"
)

var pauseExplanations = map[protocol.PauseReason]string{
	protocol.PauseDownlink: "the downlink is too slow",
	protocol.PauseSender:   "their senders deliver no video",
	protocol.PauseNoSlot:   "the member has no free video slot",
	protocol.PauseCodec:    "the member cannot decode their codec",
	protocol.PauseOverload: "the node is out of CPU or egress",
}

// ExplainPause returns a clause that says why tiles have no picture.
func ExplainPause(reason protocol.PauseReason) string {
	return cmp.Or(pauseExplanations[reason], string(reason))
}
