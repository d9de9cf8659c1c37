package transmit

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/pacer"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/twcc"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// InitialEstimate is that of a new session.
	InitialEstimate = 550 * bwe.Kbps
	// recorderInitialEstimate leaves room for video beside a recorder's nine audio slots, which would use up InitialEstimate.
	recorderInitialEstimate = 3 * bwe.Mbps
	// takeoverSequenceJump passes every transport sequence number that the
	// previous owner can have used since its last replica, also after the alignment.
	takeoverSequenceJump = 8000 + profile.TransportSequenceAlignment
	// ControlReserve is the limiter's last bytes, which are kept for STUN.
	ControlReserve = 400
	// AudioReserve is the bytes before those, for audio and RTCP.
	AudioReserve = 2500
	// MaxPacketSize is the largest RTP packet.
	MaxPacketSize = 1200
	// MinRepairedLoss is the loss rate above which a link gets redundancy.
	MinRepairedLoss = 0.008
	// maxRTCPSize keeps a compound packet within a 1,280-byte path MTU.
	maxRTCPSize = 1180
	// Duplicates fill a link that limits the quality to fillShare of its estimate, which keeps the estimate tested.
	fillShare = 0.97
	// The fill makes up for at most maxFillCredit of unused time, and maxFillDebt of excess.
	maxFillCredit = 150 * time.Millisecond
	maxFillDebt   = 40 * time.Millisecond
	// Beside a competing flow the estimate is about half of the link's rate, and that flow's queue leaves a frame
	// no time to wait. So frames leave at sharedPacingGain times the estimate; the limiter still bounds their sum.
	sharedPacingGain = 2
	// mediaDeadline is the age by which a frame should be decodable, less a margin for jitter.
	mediaDeadline = 396 * time.Millisecond
	// DuplicateSpacing separates two copies of a packet, so that one burst of loss rarely takes both.
	DuplicateSpacing = 12 * time.Millisecond
)

// Output receives a client's packets. It must not call back. Packet slices are valid only during the call.
type Output interface {
	// SendRTP sends the packet header + payload. header holds the RTP header
	// and any payload descriptor; payload is shared between receivers and read-only.
	// The packets of one frame arrive consecutively, in non-increasing size.
	SendRTP(header, payload []byte)
	SendRTCP(packet []byte)
	// Prefetch runs one stage, of 0 to 3, for an imminent SendRTP or SendRTCP; see package prefetch.
	Prefetch(stage int, isRTCP bool)
}

// Link counts everything that one client is sent against its estimate, and keeps a record of each RTP packet.
// The order of its fields keeps the frequently used ones contiguous, for prefetching.
type Link struct {
	client *connection.State
	Pacer  pacer.Pacer
	// Estimate is the estimator's, capped by the receiver's share of the node's egress.
	Estimate bwe.Bitrate
	// Demand is the estimate at which every tile would have its best layer.
	Demand bwe.Bitrate
	// VideoCost is the bitrate of the tiles' present targets.
	VideoCost bwe.Bitrate

	Output Output
	// Fill is a leaky bucket at fillShare of the estimate, less ForeignBitrate, which other nodes may send to the client.
	Fill           pacer.Pacer
	ForeignBitrate bwe.Bitrate
	// Timer sends the packets that are due.
	Timer eventloop.Timer
	// reportedEstimate is lower from the first sign of a collapse, as the sending rate is. The layers wait for a sample.
	reportedEstimate bwe.Bitrate
	untrackedBytes   int
	untrackedTime    eventloop.Time
	// SendTime is that of the latest RTP or RTCP packet.
	SendTime eventloop.Time
	// feedbackTime is that of the latest transport feedback.
	feedbackTime eventloop.Time
	// segmentSize is the size of the video packet that was sent at segmentTime.
	segmentSize int
	segmentTime eventloop.Time
	// beaconSequence is that of the latest beacon or parity packet.
	beaconSequence uint16
	Probe          ActiveProbe
	Limiter        pacer.Limiter
	History        twcc.History

	// cappedTime is when the egress limit last bounded the estimate, or 0.
	cappedTime eventloop.Time
	// InitialEstimate is that of the previous owner, if there was one.
	initialEstimate bwe.Bitrate
	StallBudget     stallBudget
	Meter           connection.Meter
	// transitTime is the latest arrival's time on the client's clock, less its send time.
	transitTime time.Duration

	Estimator bwe.BacklogEstimator
	Packets   [HistorySize]Record
}

// ActiveProbe is the rest of a packet train; its ID is 0 between trains.
type ActiveProbe struct {
	bwe.Probe

	Pacer pacer.Pacer
}

// Initialize prepares the link. replica is nil for a new session. handleTimer must send the packets that are due.
func (l *Link) Initialize(client *connection.State, output Output, replica *connection.Replica, handleTimer func()) {
	loop := client.Worker.Loop
	l.client, l.Output, l.Timer = client, output, *loop.NewTimer(handleTimer)
	l.Meter.HandleTick(loop.Now())
	if replica == nil {
		estimate := InitialEstimate
		if client.Config.Capabilities.HasAllAudio {
			estimate = recorderInitialEstimate
		}
		l.Estimator, l.History = *bwe.NewBacklogEstimator(estimate, 0), *twcc.NewHistory(1)
		l.Estimator.BeginStartup()
		l.StallBudget = newStallBudget(loop.Now(), connection.StallReplica{})
	} else {
		l.Estimator = *bwe.NewBacklogEstimator(replica.Estimate, replica.LossRate)
		l.StallBudget = newStallBudget(loop.Now(), replica.Stall)
		l.Estimator.SetInitialRTT(replica.RTT)
		sequence := replica.TransportSequence + takeoverSequenceJump
		l.History = *twcc.NewHistory(sequence - sequence%profile.TransportSequenceAlignment + 1)
		// A live old owner still sends for a while, which looks like a collapse.
		l.Estimator.RaiseProbeRate(loop.Now().Add(connection.RestorationTime))
	}
	l.Estimator.EnableCutTrials()
	l.initialEstimate = l.Estimator.GetEstimate()
}

// HasHeadroom reports whether the limiter admits an RTP packet of size bytes, and reserve bytes more.
func (l *Link) HasHeadroom(now eventloop.Time, size, reserve int) bool {
	return l.Limiter.GetHeadroom(now) >= size+l.client.Config.PacketOverhead+reserve
}

// AddExtensions sets the header extensions of the packet that SendRTP sends next.
func (l *Link) AddExtensions(now eventloop.Time, header *rtppacket.Header) {
	header.TransportSequence = uint16(l.History.GetNextSequence())
	header.AddExtension(profile.ExtensionTransportSequence)
	if l.client.Config.Capabilities.HasEstimate {
		header.Estimate, header.SendTimeMillis = uint16(l.reportedEstimate/profile.EstimateUnit), uint16(now/eventloop.Time(time.Millisecond))
		header.AddExtension(profile.ExtensionEstimate)
	}
}

// AddCaptureExtension states the age of a packet of timeline, for a client that has asked for that.
func (l *Link) AddCaptureExtension(now eventloop.Time, header *rtppacket.Header, timeline *capture.Timeline) {
	if !l.client.Config.Capabilities.HasCapture {
		return
	}
	ageTicks := int32(uint32(timeline.GetTimestamp(now)) - header.Timestamp)
	age := rtppacket.ConvertToDuration(int64(ageTicks), timeline.Source.Rate) + l.Estimator.GetMinRTT()/2
	header.AgeMillis = int16(min(max(age.Milliseconds(), -rtppacket.MaxAgeMillis), rtppacket.MaxAgeMillis))
	header.SendTimeMillis = uint16(now / eventloop.Time(time.Millisecond))
	header.AddExtension(profile.ExtensionCapture)
}

// SendRTP sends a packet and stores its record.
func (l *Link) SendRTP(now eventloop.Time, header, payload []byte, record *Record) {
	size := len(header) + len(payload) + l.client.Config.PacketOverhead
	l.Limiter.ReportEstimate(now, l.reportedEstimate)
	l.chargeBudget(now, size)
	sequence := l.History.AddPacket(l.client.Worker.Loop.GetDepartureTime(), l.takeUntrackedBytes(now)+size, l.Probe.ID)
	if probe := &l.Probe; probe.ID != 0 {
		probe.Pacer.Charge(now, size, probe.Bitrate)
		probe.MinBytes -= size
		if probe.MinPackets--; probe.MinBytes <= 0 && probe.MinPackets <= 0 {
			probe.ID = 0
		}
	}
	stored := &l.Packets[sequence%HistorySize]
	*stored = *record
	l.SendTime, stored.size = now, uint16(len(header)+len(payload))
	l.Output.SendRTP(header, payload)
}

// ChargeUntracked counts a packet that transport feedback does not cover: RTCP, STUN or an audio resend.
func (l *Link) ChargeUntracked(now eventloop.Time, size int) {
	l.untrackedBytes = l.takeUntrackedBytes(now) + size
	l.untrackedTime = now
	l.chargeBudget(now, size)
}

// takeUntrackedBytes returns the untracked bytes that are just ahead of the next
// packet. They count as part of it, or a slow link would measure slower still.
func (l *Link) takeUntrackedBytes(now eventloop.Time) int {
	byteCount := l.untrackedBytes
	if l.untrackedBytes = 0; now.Sub(l.untrackedTime) > connection.TickInterval {
		return 0
	}
	return min(byteCount, MaxPacketSize)
}

func (l *Link) chargeBudget(now eventloop.Time, size int) {
	pacingRate := l.Estimate
	if l.Estimator.IsQueueShared(now) && !l.IsCapped() {
		pacingRate *= sharedPacingGain
	}
	l.Pacer.Charge(now, size, pacingRate)
	if l.Fill.GetBacklog(now) < maxFillDebt {
		l.Fill.Charge(now.Add(-maxFillCredit), size, max(l.Estimate.Scale(fillShare)-l.ForeignBitrate, l.Estimate/2))
	}
	l.Limiter.Charge(now, size)
	l.Estimator.HandleSent(now, size)
}

// FillReplica sets the link's fields of replica.
func (l *Link) FillReplica(replica *connection.Replica) {
	replica.Estimate, replica.LossRate, replica.RTT = l.Estimator.GetEstimate(), l.Estimator.GetLossRate(), l.Estimator.GetMinRTT()
	replica.TransportSequence, replica.Stall = uint16(l.History.GetNextSequence()), l.StallBudget.getReplica()
	replica.IsDownlinkSaturated = l.isSaturated()
}
