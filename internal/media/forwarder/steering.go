package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/tune"
)

var (
	// uplinkQueueLimit is the queue delay, above jitter, at which an uplink counts as congested.
	uplinkQueueLimit = tune.D("UPQ", 20)
	// uplinkShare is the part of the estimate that a sender may use after congestion, and drainShare during it.
	uplinkShare = tune.F("UPSHARE", 0.8)
	drainShare  = tune.F("UPDRAIN", 0.3)
	// After uplinkHoldTime without congestion the limit rises to explorationGain times the estimate.
	uplinkHoldTime  = tune.D("UPHOLD", 500)
	pacingGain = tune.F("UPGAIN", 2)
 upRepair = tune.F("UPREPAIR", 1)
	drainPacingGain = tune.F("UPGAIN2", 1)
	drainQueue = tune.D("UPDRAINQ", 40)
	mask            = tune.F("MASK", 2)
	lossScale       = tune.F("RRLOSS", 1)
	upKey           = tune.F("UPKEY", 1)
	upCap           = bwe.Bitrate(tune.F("UPCAP", 40000)) * bwe.Kbps
)

const (
	// A queue that outlasts maxSteeredQueueTime means that the sender ignores
	// the limit, or competes with another flow. It then gets the raw feedback for rawFeedbackTime.
	maxSteeredQueueTime = 2 * time.Second
	rawFeedbackTime     = 10 * time.Second
	uplinkAudioBitrate = 70 * bwe.Kbps
minUplinkLimit      = 280 * bwe.Kbps
	// maxReportedGap bounds the packets that one gap in the sequence counts as lost.
	maxReportedGap = 32
)

// steering sets the bitrate of a sender whose uplink is lossy or has been congested.
//
// A browser's own estimator needs about a second to follow a collapse, tens of
// seconds to recover, and stays low under random loss. The node sees the same
// arrivals half a round trip sooner, so it estimates the uplink itself and
// sends the result by REMB. Its transport feedback then omits losses and queue
// delay, so that the browser's estimator does not react to them a second time.
type steering struct {
	uplink    *uplink
	estimator *bwe.BacklogEstimator
	// results have not been passed to the estimator yet.
	results   []bwe.PacketResult
	flushTime eventloop.Time

	sendTimes rtppacket.Unwrapper
	sequences rtppacket.Unwrapper
	// clockOffset maps the sender's send times onto the node's clock.
	clockOffset time.Duration

	isActive bool
	// congestionStart is 0 unless a queue stands. congestionTime is when one last did.
	congestionStart eventloop.Time
	congestionTime  eventloop.Time
	rawUntil        eventloop.Time
	// limit is the value of the latest REMB, which is repeated repeatCount more times.
	limit       bwe.Bitrate
	repeatCount int
}

func (s *steering) initialize(u *uplink, replica *Replica) {
	s.uplink, s.limit = u, bwe.MaxEstimate
	s.estimator = bwe.NewBacklogEstimator(2*bwe.Mbps, 0)
	if replica != nil {
		// The previous owner may have died with a limit in force.
		s.repeatCount = 4
		if replica.UplinkEstimate > 0 {
			s.estimator, s.isActive = bwe.NewBacklogEstimator(replica.UplinkEstimate, replica.UplinkLossRate), true
			s.congestionTime = u.participant.engine.loop.Now()
			s.limit = replica.UplinkEstimate.Scale(pacingGain)
		}
	}
}

func (s *steering) isLossy() bool { return s.estimator.GetLossRate() > minRepairedLoss }

// handlePacket measures a packet that has a transport sequence number, and records it for feedback.
func (s *steering) handlePacket(now eventloop.Time, header *rtppacket.Header, size int) {
	recorder := &s.uplink.recorder
	if !header.HasExtension(profile.ExtensionAbsoluteSendTime) {
		s.sequences.UnwrapSequence(header.TransportSequence)
		recorder.HandlePacket(now, header.TransportSequence)
		return
	}
	highest := s.sequences.GetHighest()
	sequence := s.sequences.UnwrapSequence(header.TransportSequence)
	sendTime := eventloop.Time(rtppacket.ConvertToDuration(s.sendTimes.Unwrap(header.AbsoluteSendTime, 24), 1<<18))
	// The send time wraps every 64 s, so a long silence needs a new offset.
	if now.Sub(s.flushTime) > 20*time.Second {
		s.clockOffset, highest = now.Sub(sendTime), sequence-1
	}
	sendTime = sendTime.Add(s.clockOffset)
	if now >= s.rawUntil && mask >= 2 {
		recorder.HandlePacket(sendTime, header.TransportSequence)
	} else {
		recorder.HandlePacket(now, header.TransportSequence)
	}
	recorder.OmitsLosses = now >= s.rawUntil && mask >= 1
	if sequence <= highest {
		return
	}
	for lost := max(highest+1, sequence-maxReportedGap); lost < sequence; lost++ {
		s.results = append(s.results, bwe.PacketResult{Sequence: lost, SendTime: sendTime, Size: size})
	}
	s.results = append(s.results, bwe.PacketResult{Sequence: sequence, SendTime: sendTime, ArrivalTime: time.Duration(now), IsReceived: true, Size: size})
	if now.Sub(s.flushTime) >= tickInterval || s.isActive && now.Sub(s.flushTime) >= 10*time.Millisecond {
		s.updateLimit(now)
	}
}

func (s *steering) updateLimit(now eventloop.Time) {
	s.estimator.HandleFeedback(now, s.results)
	s.results, s.flushTime = s.results[:0], now
	estimate, queueDelay := s.estimator.GetEstimate(), s.estimator.GetQueueDelay()-s.estimator.GetJitter()
	switch {
	case queueDelay < uplinkQueueLimit:
		s.congestionStart = 0
	case s.congestionStart == 0:
		s.congestionStart = now
	case now.Sub(s.congestionStart) > maxSteeredQueueTime:
		s.rawUntil = now.Add(rawFeedbackTime)
	}
	if s.congestionStart != 0 {
		s.congestionTime = now
	}
	s.isActive = s.isActive || s.isLossy() || queueDelay > 2*uplinkQueueLimit
	limit := bwe.MaxEstimate
	if s.isSteered(now) {
		gain := pacingGain
		if s.isDraining() {
			gain = drainPacingGain
		}
		limit = max(estimate.Scale(gain), minUplinkLimit)
	}
	if isLower := limit < s.limit.Scale(0.85); isLower || limit > s.limit.Scale(1.15) {
		s.limit, s.repeatCount = limit, 3
		if p := s.uplink.participant; isLower {
			p.sendRTCP(s.appendLimit(p.engine.rtcp[:0]))
		}
	}
	if encodings := &s.uplink.encodings; s.congestionStart != 0 && encodings.fitUplink(now) {
		encodings.sendEncodings(now)
	}
}

func (s *steering) isDraining() bool {
	return s.estimator.GetQueueDelay() > s.estimator.GetJitter()+drainQueue
}

func (s *steering) isSteered(now eventloop.Time) bool { return s.isActive && now >= s.rawUntil }

// getVideoBudget returns the payload bitrate that the sender's encoders may use.
func (s *steering) getVideoBudget(now eventloop.Time) bwe.Bitrate {
	if !s.isSteered(now) {
		return bwe.MaxEstimate
	}
	share := uplinkShare - upRepair*s.estimator.GetLossRate()
	return s.estimator.GetEstimate().Scale(share) - uplinkAudioBitrate
}

func (s *steering) appendLimit(compound []byte) []byte {
	p := s.uplink.participant
	if s.repeatCount == 0 && (!s.isActive || p.tickCount%10 != 0) || !p.isConnected {
		return compound
	}
	s.repeatCount = max(s.repeatCount-1, 0)
	return rtppacket.AppendREMB(compound, p.room.config.Epoch.GetRTCPSSRC(), s.limit, s.uplink.feedbackSSRC)
}
