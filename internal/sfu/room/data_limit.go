package room

import (
	"cmp"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

const (
	// A room's reliable messages to over maxUnlimitedRecipients reach maxDeliveryRate recipients a second, and those of
	// deliveryBurst at once. That is 10 messages a second among 10,000. A higher rate delays the gateways' other clients.
	maxUnlimitedRecipients = 500
	maxDeliveryRate        = 100_000
	deliveryBurst          = 2 * time.Second
	// deliveryRetryDelay keeps a sender that repeats a backlog from taking the whole rate.
	deliveryRetryDelay = time.Second
)

// chargeDeliveries counts the sender's next message toward maxDeliveryRate, or refuses it. A host is never refused.
func (m *Member) chargeDeliveries(message *protocol.Data, acceptsRefusal bool) (isAccepted bool) {
	r, now := m.room, m.room.loop.Now()
	recipientCount := cmp.Or(len(message.To), r.members.GetCount())
	if recipientCount <= maxUnlimitedRecipients {
		return true
	}
	if r.data.deliveryIdleTime.Sub(now) < deliveryBurst || m.state.Record.Rights.IsHost {
		deliveryCount := recipientCount * wire.GetMessageUnits(&protocol.ClientMessage{}, len(message.Text))
		idleTime := max(r.data.deliveryIdleTime, now).Add(time.Duration(deliveryCount) * time.Second / maxDeliveryRate)
		// A host's excess must not silence the others for long.
		r.data.deliveryIdleTime = min(idleTime, now.Add(2*deliveryBurst))
		return true
	}
	refusal := protocol.Error{
		Code: protocol.ErrorRateLimited, RetryAfterMillis: deliveryRetryDelay.Milliseconds(),
		Message: fmt.Sprintf("the room's messages exceed %d a second, which is the limit for %d recipients",
			maxDeliveryRate/recipientCount, recipientCount),
	}
	if acceptsRefusal {
		m.Send(protocol.ServerMessage{DataRefusal: &protocol.DataRefusal{Sequence: message.Sequence, Error: refusal}})
	} else if m.attachment != nil {
		m.attachment.Refuse(&refusal)
	}
	return false
}
