package transmit

import (
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/parity"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// buildBeaconHeader returns the RTP header of the next beacon or parity packet, in the worker's scratch space.
func (l *Link) buildBeaconHeader(now eventloop.Time) []byte {
	header := rtppacket.Header{
		SSRC: l.client.Config.Epoch.GetBeaconSSRC(), Sequence: l.beaconSequence + 1, PayloadType: profile.PayloadTypeOpus,
		Timestamp: uint32(now/eventloop.Time(time.Millisecond)) * (profile.AudioClockRate / 1000),
	}
	l.AddExtensions(now, &header)
	return header.Append(l.client.Worker.Header[:0])
}

// SendBeacon sends message ahead of any queued video, and within the receiver's estimate.
func (l *Link) SendBeacon(now eventloop.Time, message *beacon.Beacon) {
	worker := l.client.Worker
	worker.Header = message.Append(l.buildBeaconHeader(now))
	if l.HasHeadroom(now, len(worker.Header), ControlReserve/2) {
		l.beaconSequence++
		l.SendRTP(now, worker.Header, nil, &Record{Kind: KindPadding})
	}
}

// SendParity sends the next parity packet of encoder, which covers the given frames, on the beacon's stream.
func (l *Link) SendParity(now eventloop.Time, encoder *parity.Encoder, covered []parity.Frame) {
	worker := l.client.Worker
	worker.Header = encoder.AppendPayload(l.buildBeaconHeader(now), covered)
	l.beaconSequence++
	l.SendRTP(now, worker.Header, nil, &Record{Kind: KindPadding})
}
