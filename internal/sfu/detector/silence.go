package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A silence begins after silencePacketCount mean packet intervals without
	// a datagram, within these limits. The upper one exceeds the ICE keepalive interval.
	silencePacketCount = 5
	minSilence         = 100 * time.Millisecond
	maxSilence         = 2500 * time.Millisecond
	// While sent media awaits acknowledgement, it begins after ackIntervalFactor mean intervals. A lower factor
	// checks the clients of a nearly idle node after every lost report, and a higher one adds to the gap.
	ackIntervalFactor = 1.5
	maxAckSilence     = 400 * time.Millisecond
	// minAckAdvance exceeds the interval of audio packets, by which the clients' last packets before a fault differ.
	minAckAdvance = 25 * time.Millisecond
	// A higher minAckShare notices a fault sooner, and checks all clients when fewer of them have an outage.
	minAckShare = 0.7
)

// MediaSilence notices that an owner receives no datagram of some kind from any client. The clients may be
// the ones who have failed, so the owner only reports it. A standby that they answer then takes over.
type MediaSilence struct {
	packetCount, sentCount                 uint64
	arrivalTime, nextCheckTime, quietUntil eventloop.Time
	// sendTime is when the oldest media that may be unacknowledged was sent, or 0.
	sendTime       eventloop.Time
	packetInterval time.Duration
	isSilent       bool
}

// IsSilent reports whether the node has clients, and has not heard them for too long.
func (s *MediaSilence) IsSilent() bool { return s.isSilent }

// HandleCounts takes the totals of such datagrams, and of the sent packets that cause them. now is on a clock that
// omits the node's stalls. If it returns true the caller must check its clients, who may merely have nothing to send.
func (s *MediaSilence) HandleCounts(
	now eventloop.Time, packetCount, sentCount uint64, hasClients func() bool,
) (needsCheck bool) {
	if packetCount > s.packetCount {
		// A pause in which nothing was sent says nothing about the rate of acknowledgements.
		interval := min(now.Sub(max(s.arrivalTime, s.sendTime)), maxSilence) / time.Duration(packetCount-s.packetCount)
		s.packetCount, s.arrivalTime, s.packetInterval = packetCount, now, (3*s.packetInterval+interval)/4
		// The responses to the checks raise the packet rate, so idle clients would be checked again at once.
		if s.isSilent {
			s.quietUntil = now.Add(maxSilence)
		}
		s.nextCheckTime, s.sendTime, s.isSilent = 0, 0, false
	}
	if sentCount > s.sentCount && s.sendTime == 0 {
		s.sendTime = max(s.arrivalTime, now.Add(-liveness.TickInterval))
	}
	s.sentCount = sentCount
	if now < s.nextCheckTime || !s.isOverdue(now) {
		return false
	}
	s.nextCheckTime, s.isSilent = now.Add(checkInterval), hasClients()
	return s.isSilent
}

func (s *MediaSilence) isOverdue(now eventloop.Time) bool {
	if s.sendTime != 0 {
		timeout := min(max(time.Duration(ackIntervalFactor*float64(s.packetInterval)), minSilence), maxAckSilence)
		return now.Sub(s.sendTime) >= timeout
	}
	timeout := min(max(silencePacketCount*s.packetInterval, minSilence), maxSilence)
	return now >= s.quietUntil && now.Sub(s.arrivalTime) >= timeout
}

// OutboundSilence is a MediaSilence of acknowledgements. After the node's packets have stopped arriving, its distant
// clients go on acknowledging older ones. So acknowledgements count only if they cover newer packets than
// any before, or if they are about as frequent as before, as when the queues of all clients grow.
type OutboundSilence struct {
	MediaSilence
	acknowledgedTime eventloop.Time
	totalCount       uint64
	// meanCount is the smoothed number of acknowledgements between two calls.
	meanCount float64
}

// HandleAcknowledgements is HandleCounts with acknowledgedTime, the send time of the newest acknowledged packet.
func (s *OutboundSilence) HandleAcknowledgements(
	now, acknowledgedTime eventloop.Time, totalCount, sentCount uint64, hasClients func() bool,
) (needsCheck bool) {
	newCount := totalCount - s.totalCount
	s.totalCount = totalCount
	if acknowledgedTime.Sub(s.acknowledgedTime) >= minAckAdvance {
		s.acknowledgedTime, s.meanCount = acknowledgedTime, (7*s.meanCount+float64(newCount))/8
	} else if float64(newCount) < minAckShare*s.meanCount-1 && now >= s.quietUntil {
		// Until quietUntil a standby still gets responses to the checks of the last silence, which would confirm this one.
		newCount = 0
	}
	return s.HandleCounts(now, s.packetCount+newCount, sentCount, hasClients)
}
