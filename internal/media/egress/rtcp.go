package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// keepaliveInterval is the longest silence towards a client, whose watchdog must notice a dead node within a second.
	keepaliveInterval = 90 * time.Millisecond
	// maxRTCPSize keeps a compound packet within a 1,280-byte path MTU.
	maxRTCPSize = 1180
)

// HandleTransportFeedback takes the body of a transport-wide feedback packet.
func (r *Receiver) HandleTransportFeedback(body []byte) error { return r.downlink.handleFeedback(body) }

// HandleNACK queues the repair of the packets that a NACK names.
func (r *Receiver) HandleNACK(packet *rtppacket.RTCP) {
	r.engine.sequences = packet.AppendNACKSequences(r.engine.sequences[:0])
	r.downlink.handleNACK(packet.MediaSSRC, r.engine.sequences)
}

// HandlePictureLoss takes the client's request for a keyframe on ssrc.
func (r *Receiver) HandlePictureLoss(ssrc uint32) { r.view.handlePictureLoss(ssrc) }

// AppendSenderReports appends a report for each outgoing stream that is in use.
func (r *Receiver) AppendSenderReports(compound []byte, now eventloop.Time) []byte {
	return r.view.appendSenderReports(r.audio.appendSenderReports(compound, now), now)
}

// IsKeepaliveDue reports whether the client must be sent some packet now.
func (r *Receiver) IsKeepaliveDue(now eventloop.Time) bool {
	return now.Sub(r.downlink.sendTime) >= keepaliveInterval
}

// AdmitControlBytes counts an IP packet of size bytes that the transport would send by itself, such
// as STUN, against the receiver's budget. It reports false if the packet must be dropped.
func (r *Receiver) AdmitControlBytes(size int) bool {
	now := r.engine.loop.Now()
	if r.downlink.limiter.GetHeadroom(now) < size {
		return false
	}
	r.downlink.chargeUntracked(now, size)
	return true
}

// SendRTCP sends compound in as few datagrams as possible, as far as the budget allows.
func (r *Receiver) SendRTCP(compound []byte) {
	now := r.engine.loop.Now()
	for len(compound) > 0 && r.IsReachable {
		end := getDatagramEnd(compound)
		// SRTCP adds a four-byte index.
		size := end + r.config.PacketOverhead + 4
		if r.downlink.limiter.GetHeadroom(now) < size+controlReserve {
			return
		}
		r.downlink.chargeUntracked(now, size)
		r.downlink.sendTime = now
		r.output.SendRTCP(compound[:end])
		compound = compound[end:]
	}
}

// getDatagramEnd returns the size of the leading packets of compound that fit one datagram.
func getDatagramEnd(compound []byte) int {
	if len(compound) <= maxRTCPSize {
		return len(compound)
	}
	end := 0
	for {
		_, rest, _ := rtppacket.ParseRTCP(compound[end:])
		if end > 0 && len(compound)-len(rest) > maxRTCPSize || len(compound) == end {
			return end
		}
		end = len(compound) - len(rest)
	}
}
