package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The queue delays are measured above jitter. Lower ones react to a collapse
// sooner, and take more keyframes for one, which costs quality.
const (
	// congestedQueueDelay postpones upgrades, and drainingQueueDelay slows the sender down.
	congestedQueueDelay = 10 * time.Millisecond
	drainingQueueDelay  = 20 * time.Millisecond
	// activatingQueueDelay starts the steering of an uplink that loses no packets.
	activatingQueueDelay = 40 * time.Millisecond
	// standingQueueDelay is a queue that the steering is expected to drain.
	standingQueueDelay = 60 * time.Millisecond
)

const (
	initialUplinkEstimate = 2 * bwe.Mbps
	minUplinkLimit        = profile.MinUplinkLimit
	// Under slowUplinkEstimate a sender that obeys the lowest limit drains its queue only slowly.
	slowUplinkEstimate = minUplinkLimit * 3 / 2

	// maxReportedGap bounds the packets that one gap in the sequence counts as lost.
	maxReportedGap = 32
	// activatingLossCount is the losses, within about lossMemoryPackets, that start the steering.
	activatingLossCount = 8
	lossMemoryPackets   = 500
	// steeredUpdateInterval trades the time to notice a collapse against CPU.
	steeredUpdateInterval = 10 * time.Millisecond
	// The absolute send time wraps after sendTimePeriod, so it cannot safely span a silence of maxSendTimeGap.
	sendTimePeriod = 64 * time.Second
	maxSendTimeGap = 20 * time.Second
	// sendTimeRate is the units of the absolute send time in a second.
	sendTimeRate = 1 << 18
	// Each new limit is sent limitRepeatCount times, since REMB is not acknowledged.
	limitRepeatCount = 3
)

// A gap before a packet that waited overflowDelay for the loop is taken for an overflow of the node's own socket.
const overflowDelay = 40 * time.Millisecond

// steering estimates a sender's uplink and, once that has been lossy or congested, limits the sender.
//
// A browser's own estimator needs about a second to follow a collapse and tens
// of seconds to recover. The node sees the same arrivals half a round trip
// sooner. It caps the encoders through encodingControl, and the pacer by REMB.
// Its transport feedback omits losses and queue delay, so that the browser's
// estimator does not react to them a second time.
type steering struct {
	uplink *Uplink
	// results have not been passed to the estimator since updateTime.
	results    []bwe.PacketResult
	updateTime eventloop.Time

	sendTimes rtppacket.Unwrapper
	sequences rtppacket.Unwrapper
	// clockOffset maps the sender's send times onto the node's clock, and feedbackOffset
	// maps that onto the clock of the feedback. Their sum is a whole number of send time
	// periods, so the next owner continues this clock. A step in it would read as a queue.
	clockOffset, feedbackOffset time.Duration
	// recentLossCount decays over lossMemoryPackets. Unlike the estimator's loss rate, it includes a policer's drops.
	recentLossCount float64
	// lossTime is when the latest gap was noticed.
	lossTime eventloop.Time

	isActive bool
	standing standingQueue
	// congestionTime is when the sender last built a queue.
	congestionTime eventloop.Time
	// Until rawUntil the sender counts as ignoring its limit, and until competitionUntil as sharing its link.
	rawUntil, competitionUntil eventloop.Time
	steadiness                 steadiness
	// restorationEnd is the latest end of the restriction to the lowest layers after a takeover, or 0.
	restorationEnd eventloop.Time
	// limit is the value of the latest REMB, which is repeated repeatCount more times.
	limit       bwe.Bitrate
	repeatCount int

	estimator bwe.BacklogEstimator
}

func (s *steering) initialize(u *Uplink, replica *connection.Replica) {
	s.uplink, s.limit = u, bwe.MaxEstimate
	s.estimator = *bwe.NewBacklogEstimator(initialUplinkEstimate, 0)
	if replica == nil {
		return
	}
	// The previous owner may have died with a limit in force.
	s.repeatCount = limitRepeatCount
	if replica.UplinkEstimate > 0 {
		s.estimator, s.isActive = *bwe.NewBacklogEstimator(replica.UplinkEstimate, replica.UplinkLossRate), true
		s.congestionTime = u.engine.Loop.Now()
		s.steadiness = steadiness{isConfirmed: true, queueTime: s.congestionTime}
		s.restorationEnd = s.congestionTime.Add(connection.RestorationTime)
		s.limit = max(replica.UplinkEstimate.Scale(profile.UplinkPacingGain), minUplinkLimit)
	}
}

// isRestoring reports whether a steered sender still owes a new owner its first keyframes.
// Its link may have collapsed unnoticed, so upper layers would only delay them.
func (s *steering) isRestoring(now eventloop.Time) bool {
	if now >= s.restorationEnd {
		return false
	}
	for _, source := range s.uplink.tracks {
		if source.isPublished && source.FrameTime <= s.restorationEnd.Add(-connection.RestorationTime) && source.getAudienceSize() > 0 && (!source.IsFallback() || s.uplink.streams[fallbackTrack][0] != nil) {
			return true
		}
	}
	return false
}

func (s *steering) isLossy() bool { return s.estimator.GetLossRate() > transmit.MinRepairedLoss }

func (s *steering) getQueueDelay() time.Duration {
	return s.estimator.GetQueueDelay() - s.estimator.GetJitter()
}

func (s *steering) isDraining() bool { return s.getOwnQueueDelay() > drainingQueueDelay }

func (s *steering) isSteered(now eventloop.Time) bool { return s.isActive && now >= s.rawUntil }

// HandlePacket measures a packet that has a transport sequence number, and
// records it for feedback. A sender without send times is not steered.
func (s *steering) handlePacket(now eventloop.Time, header *rtppacket.Header, size int) {
	recorder, arrivalTime := &s.uplink.recorder, s.uplink.engine.Loop.GetArrivalTime()
	highest := s.sequences.GetHighest()
	sequence := s.sequences.UnwrapSequence(header.TransportSequence)
	if !header.HasExtension(profile.ExtensionAbsoluteSendTime) {
		recorder.HandlePacket(arrivalTime, header.TransportSequence)
		return
	}
	sendTime := eventloop.Time(rtppacket.ConvertToDuration(s.sendTimes.Unwrap(header.AbsoluteSendTime, 24), sendTimeRate))
	if now.Sub(s.updateTime) > maxSendTimeGap {
		s.clockOffset, highest = now.Sub(sendTime), sequence-1
		s.feedbackOffset = s.clockOffset.Round(sendTimePeriod) - s.clockOffset
	}
	sendTime = sendTime.Add(s.clockOffset)
	if recorder.OmitsLosses = now >= s.rawUntil; recorder.OmitsLosses {
		recorder.HandlePacket(sendTime.Add(s.feedbackOffset), header.TransportSequence)
	} else {
		recorder.HandlePacket(arrivalTime.Add(s.feedbackOffset), header.TransportSequence)
	}
	if sequence <= highest {
		return
	}
	s.recentLossCount *= 1 - 1.0/lossMemoryPackets
	if sequence > highest+1 && now.Sub(arrivalTime) > overflowDelay {
		// A lossy uplink would get FEC and no batching, which would add to the overload.
		highest, s.uplink.encodings.tightTime = sequence-1, now
	}
	for lost := max(highest+1, sequence-maxReportedGap); lost < sequence; lost++ {
		s.results = append(s.results, bwe.PacketResult{Sequence: lost, SendTime: sendTime, Size: size})
		s.recentLossCount++
		s.lossTime = now
		s.uplink.client.SizeLimits.Uplink.RecordLoss(now)
	}
	s.results = append(s.results, bwe.PacketResult{Sequence: sequence, SendTime: sendTime, ArrivalTime: time.Duration(arrivalTime), IsReceived: true, Size: size})
	if s.isUpdateDue(now) {
		s.updateEstimate(now)
		s.updateLimit(now)
	}
}

func (s *steering) isUpdateDue(now eventloop.Time) bool {
	elapsed := now.Sub(s.updateTime)
	return elapsed >= connection.TickInterval || s.isActive && elapsed >= steeredUpdateInterval
}

func (s *steering) updateEstimate(now eventloop.Time) {
	s.estimator.HandleFeedback(now, s.results)
	s.classifyQueue(now)
	s.results, s.updateTime = s.results[:0], now
	s.isActive = s.isActive || s.recentLossCount > activatingLossCount || s.getQueueDelay() > activatingQueueDelay
	s.steadiness.addSample(now, s.getQueueDelay(), s.recentLossCount > activatingLossCount)
	if s.getOwnQueueDelay() < congestedQueueDelay {
		return
	}
	s.congestionTime = now
	if encodings := &s.uplink.encodings; encodings.fitUplink(now) {
		encodings.sendEncodings(now)
	}
}

// updateLimit sends a lower REMB at once, and leaves a higher one to the next tick.
func (s *steering) updateLimit(now eventloop.Time) {
	limit := s.estimator.GetEstimate().Scale(profile.UplinkPacingGain)
	switch {
	case !s.isSteered(now):
		limit = bwe.MaxEstimate
	case s.isDraining() && s.uplink.encodings.isOverloaded:
		// REMB stops the upper layers sooner than the signalling message does.
		limit = minUplinkLimit
	case s.isDraining():
		limit = s.estimator.GetEstimate()
	}
	limit = max(limit, minUplinkLimit)
	if isLower := limit < s.limit.Scale(0.85); isLower || limit > s.limit.Scale(1.15) {
		s.limit, s.repeatCount = limit, limitRepeatCount
		if isLower {
			s.uplink.downlink.SendRTCP(s.appendLimit(s.uplink.engine.Rtcp[:0]))
		}
	}
}

// getVideoBudget returns the payload bitrate that the sender's encoders may use.
func (s *steering) getVideoBudget(now eventloop.Time) bwe.Bitrate {
	if !s.isSteered(now) {
		return bwe.MaxEstimate
	}
	budget := profile.ComputeVideoBudget(s.estimator.GetEstimate(), s.estimator.GetLossRate())
	if sound := s.uplink.ScreenAudio; sound != nil && sound.IsPublished && now.Sub(sound.packetTime) < HangoverTime {
		budget -= profile.ScreenAudioBitrate
	}
	return budget
}

// appendLimit appends a REMB if the limit is new, and with each report while the steering is active.
func (s *steering) appendLimit(compound []byte) []byte {
	client := s.uplink.client
	if s.repeatCount == 0 && (!s.isActive || client.TickCount%reportTicks != 0) || !client.IsConnected {
		return compound
	}
	s.repeatCount = max(s.repeatCount-1, 0)
	return rtppacket.AppendREMB(compound, client.Config.Epoch.GetRTCPSSRC(), s.limit, s.uplink.feedbackSSRC)
}
