package downlink

import (
	"math/rand/v2"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/profile"
)

// Receiver is the downlink of one media session.
type Receiver struct{}

// New returns a Receiver, which delivers nothing until SetEpoch.
func New(loop *eventloop.Loop, random *rand.Rand, config Config, uplink Uplink, output Output) *Receiver {
	return &Receiver{}
}

// Close stops all timers.
func (r *Receiver) Close() {}

// SetEpoch selects the SSRCs to receive. A change discards the state of every slot.
func (r *Receiver) SetEpoch(epoch profile.Epoch) {}

// HandleRTP takes one packet. It drops malformed packets and the SSRCs of other epochs.
func (r *Receiver) HandleRTP(data []byte) {}

// HandleRTCP takes a compound RTCP packet.
func (r *Receiver) HandleRTCP(compound []byte) {}
