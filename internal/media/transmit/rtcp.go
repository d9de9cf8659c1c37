package transmit

import (
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// SendRTCP sends compound, which is built in the worker's scratch buffer.
func (l *Link) SendRTCP(compound []byte) {
	l.client.Worker.Rtcp = compound
	now := l.client.Worker.Loop.Now()
	for len(compound) > 0 && l.client.IsReachable {
		end := getDatagramEnd(compound)
		// SRTCP adds a four-byte index.
		size := end + l.client.Config.PacketOverhead + 4
		if l.Limiter.GetHeadroom(now) < size+ControlReserve {
			return
		}
		l.ChargeUntracked(now, size)
		l.SendTime = now
		l.Output.SendRTCP(compound[:end])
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

// AdmitControlBytes counts an IP packet of size bytes that the transport would send by itself, such
// as STUN, against the participant's budget. It reports false if the packet must be dropped.
func (l *Link) AdmitControlBytes(size int) bool {
	now := l.client.Worker.Loop.Now()
	if l.Limiter.GetHeadroom(now) < size {
		return false
	}
	l.ChargeUntracked(now, size)
	return true
}
