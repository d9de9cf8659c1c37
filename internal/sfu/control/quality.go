package control

import (
	"encoding/json"

	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/protocol"
)

func (o roomOwner) GetHistograms() *quality.Histograms { return o.room.node.histograms }

func (o roomOwner) HandleCallEnd(member protocol.Member, summary *protocol.CallQuality) {
	encoded, _ := json.Marshal(summary) // The summary has only finite numbers.
	o.room.logger.Info("call ended", "member", member.ID, "identity", member.Identity, "quality", json.RawMessage(encoded))
}
