package main

import (
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// beaconDelivery is the passage of one beacon through the downlink. Its times are Unix milliseconds.
type beaconDelivery struct {
	EntryTime int64 `json:"entryTime"`
	// ExitTime is 0 unless the beacon has been delivered. AudioTime is when the last audio packet before it was.
	ExitTime  int64 `json:"exitTime"`
	AudioTime int64 `json:"audioTime"`

	ssrc           uint32
	sequenceNumber uint16
}

// beaconLog records what the downlink does to the beacons, from the RTP headers, which SRTP leaves readable.
type beaconLog struct {
	beacons   []beaconDelivery
	audioTime int64
}

// classifyPacket tells a beacon from the parity on its SSRC by its odd size. Every SRTP tag has an even one.
func classifyPacket(packet []byte) (header rtp.Header, isBeacon, isAudio bool) {
	headerSize, err := header.Unmarshal(packet)
	if err != nil || secure.ClassifyPacket(packet) != secure.PacketRTP {
		return header, false, false
	}
	_, kind, _ := profile.ParseSSRC(header.SSRC)
	return header, kind == profile.StreamBeacon && (len(packet)-headerSize)%2 == 1, kind == profile.StreamAudio
}

func (l *beaconLog) recordEntry(packet []byte) {
	if header, isBeacon, _ := classifyPacket(packet); isBeacon {
		l.beacons = append(l.beacons, beaconDelivery{EntryTime: time.Now().UnixMilli(), ssrc: header.SSRC, sequenceNumber: header.SequenceNumber})
	}
}

func (l *beaconLog) recordExit(packet []byte) {
	switch header, isBeacon, isAudio := classifyPacket(packet); {
	case isAudio:
		l.audioTime = time.Now().UnixMilli()
	case isBeacon:
		for index, beacon := range slices.Backward(l.beacons) {
			if beacon.ssrc == header.SSRC && beacon.sequenceNumber == header.SequenceNumber {
				l.beacons[index].ExitTime, l.beacons[index].AudioTime = time.Now().UnixMilli(), l.audioTime
				return
			}
		}
	}
}
