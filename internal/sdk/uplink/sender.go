package uplink

import (
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

// Sender is the uplink of one media session.
type Sender struct{}

// New returns a Sender for a transport that is connected. It publishes nothing until SetPublishing.
func New(loop *eventloop.Loop, random *rand.Rand, config Config, output Output) *Sender {
	return &Sender{}
}

// Close stops all timers.
func (s *Sender) Close() {}

// SetPublishing declares the sources that share the estimate.
func (s *Sender) SetPublishing(publishing protocol.Publishing) {}

// SetEncodings applies the node's steering.
func (s *Sender) SetEncodings(encodings protocol.Encodings) {}

// HandleRouteChange reports that the selected candidate pair has changed.
func (s *Sender) HandleRouteChange() {}

// HandleRTCP takes a compound RTCP packet.
func (s *Sender) HandleRTCP(compound []byte) {}

// PollEncoderTarget is called once for each captured picture, before it is encoded.
func (s *Sender) PollEncoderTarget(source protocol.Source) EncoderTarget { return EncoderTarget{} }

// SendVideo packetizes a frame into the pacer.
func (s *Sender) SendVideo(frame *VideoFrame) {}

// SendAudio sends a frame at once.
func (s *Sender) SendAudio(frame *AudioFrame) {}

// GetEstimate returns the estimate of the uplink.
func (s *Sender) GetEstimate() bwe.Bitrate { return 0 }

// GetRTT returns the round-trip time from receiver reports, or 100 ms before the first.
func (s *Sender) GetRTT() time.Duration { return 0 }
