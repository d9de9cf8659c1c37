package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/codec/opus"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxSendDelay is how long after its capture a frame may leave a sender whose link has no queue, unless its
	// previous frames took longer. It may then take maxDelayRise more than those.
	maxSendDelay, maxDelayRise = 200 * time.Millisecond, 100 * time.Millisecond
	// audioRepairTimeout outlasts the requests for a missing audio frame.
	audioRepairTimeout = 350 * time.Millisecond
	// maxCameraInterval is the longest between the pictures of a working camera.
	maxCameraInterval = 2 * time.Second
	// A source that comes on within maxUpdateLag of an outage of over minOutage may have been turned on in it.
	minOutage, maxUpdateLag = time.Second, 3 * time.Second
	// A sender may discard pictures, without a trace in its packets, for congestionMemory after its link has had a standing queue.
	congestionMemory = time.Second
)

// uplinkActivity finds the periods in which the sources of an uplink had nothing to record. See package activity.
type uplinkActivity struct {
	uplink  *Uplink
	sources [activity.SourceCount]sourceActivity
	// arrivalTime is that of the client's latest packet, as of the previous tick.
	arrivalTime eventloop.Time
	// outageStart and outageEnd are those of the latest outage.
	outageStart, outageEnd eventloop.Time
	// congestionTime is when the uplink last had a standing queue.
	congestionTime eventloop.Time
}

type sourceActivity struct {
	activity.Tracker

	// onTime is 0 while the source is off.
	onTime eventloop.Time
	// sequence is that of the latest audio frame that the Tracker has, on ssrc. Its successor has been missing since
	// missingTime, unless that is 0.
	ssrc        uint32
	sequence    int64
	missingTime eventloop.Time
	// delay is the time from the capture of the latest frames until they were taken.
	delay time.Duration
	// cadences has one element for each layer of a video.
	cadences [profile.CameraLayerCount]activity.Cadence
}

// UpdateActivity follows the sources while isNeeded. Call it every connection.TickInterval.
func (u *Uplink) UpdateActivity(now eventloop.Time, isNeeded bool) {
	if !isNeeded {
		u.activity = nil
		return
	}
	if u.activity == nil {
		u.activity = &uplinkActivity{uplink: u}
	}
	a := u.activity
	isInterrupted := a.hasInputGap()
	if a.arrivalTime != 0 && u.client.ArrivalTime.Sub(a.arrivalTime) > minOutage {
		a.outageStart, a.outageEnd = a.arrivalTime, now
	}
	onTime := now
	if now.Sub(a.outageEnd) < maxUpdateLag {
		onTime = a.outageStart
	}
	// Only RTP packets measure the queue, so that of a sender without any drains unseen.
	queueDelay := max(u.steering.getQueueDelay()-now.Sub(u.steering.updateTime), 0)
	if a.arrivalTime = u.client.ArrivalTime; queueDelay > standingQueueDelay {
		a.congestionTime = now
	}
	minProofDelay := u.GetRTT()/2 + queueDelay + maxSendDelay
	isOn := [...]bool{u.Microphone.IsPublished, u.tracks[0].isPublished, u.tracks[1].isPublished, u.tracks[1].isPublished}
	for source := range activity.SourceCount {
		s := &a.sources[source]
		if !isOn[source] {
			*s = sourceActivity{}
			continue
		}
		if s.onTime = cmp.Or(s.onTime, onTime); isInterrupted {
			s.Interrupt()
		}
		var isSettled bool
		switch source {
		case activity.Microphone:
			isSettled = s.addAudioFrames(now, &u.Microphone)
		case activity.ScreenAudio:
			isSettled = u.ScreenAudio == nil || s.addAudioFrames(now, u.ScreenAudio)
		default:
			if a.isCongested(now) {
				s.Interrupt()
			}
			isSettled = source == activity.Screen && !a.isCongested(now) && !slices.ContainsFunc(u.streams[1][:], (*VideoStream).hasPendingFrame)
		}
		if isSettled && a.arrivalTime != 0 {
			s.ExtendPeriod(a.arrivalTime, a.arrivalTime.Add(-max(minProofDelay, s.delay+maxDelayRise)))
		}
	}
}

// sampleDelay follows a rise slowly, so that one late frame does not delay the proof of the pause after it.
func (s *sourceActivity) sampleDelay(delay time.Duration) {
	s.delay = min(delay, s.delay+maxDelayRise/4)
}

// hasInputGap reports whether the client has returned from an outage since the previous tick.
func (a *uplinkActivity) hasInputGap() bool {
	return a.uplink.client.ArrivalTime.Sub(a.arrivalTime) > activity.MaxInputGap
}

func (a *uplinkActivity) isCongested(now eventloop.Time) bool {
	return now.Sub(a.congestionTime) < congestionMemory
}

// hasPendingFrame takes a nil stream.
func (s *VideoStream) hasPendingFrame() bool {
	if s == nil {
		return false
	}
	// The rest of an upper layer's frame never arrives if that layer has been turned off since.
	isRunning := s.layer == 0 || s.track.FrameTime.Sub(s.assemblers[0].PacketTime) < layerStopTime
	return isRunning && len(s.assemblers[0].Pending) > 0 || s.layer == 0 && s.track.Layers[0].IsBroken
}

// addAudioFrames takes the frames that m has received in order, and reports whether none is missing.
func (s *sourceActivity) addAudioFrames(now eventloop.Time, m *Microphone) (isSettled bool) {
	highest := m.GetHighestSequence()
	if s.sequence == 0 || s.ssrc != m.ssrc {
		// The earlier frames are those since the previous tick, or from before the source was on.
		s.ssrc, s.sequence = m.ssrc, highest
		for s.sequence > 0 && m.GetFrame(s.sequence) != nil {
			s.sequence--
		}
	}
	s.sequence = max(s.sequence, highest-AudioHistorySize-1)
	for sequence := s.sequence + 1; sequence <= highest; sequence++ {
		f := m.GetFrame(sequence)
		if f == nil {
			continue
		}
		followsLoss := sequence > s.sequence+1
		if s.missingTime = cmp.Or(s.missingTime, now); followsLoss && now.Sub(s.missingTime) < audioRepairTimeout && highest-sequence < AudioHistorySize/2 {
			return false
		}
		duration := opus.GetDuration(f.Data)
		s.AddFrame(activity.Frame{
			Start: f.CaptureTime, End: f.CaptureTime.Add(duration), FollowsLoss: followsLoss, IsQuiet: f.isQuiet,
			LostDuration: time.Duration(sequence-s.sequence-1) * duration, Checksum: activity.ComputeChecksum(f.Data),
		})
		s.sequence, s.missingTime = sequence, 0
		s.sampleDelay(now.Sub(f.CaptureTime))
	}
	return true
}

// addPicture takes a decodable frame of stream. isContiguous means that no packet since the stream's previous frame is missing.
func (a *uplinkActivity) addPicture(stream *VideoStream, captureTime eventloop.Time, isContiguous bool) {
	source, now := activity.Camera, a.uplink.engine.Loop.Now()
	if stream.track.IsScreen() {
		source = activity.Screen
	}
	s := &a.sources[source]
	cadence := &s.cadences[stream.layer]
	previousTime := cadence.Time
	if s.onTime == 0 || stream.track.IsFallback() || captureTime == previousTime {
		return
	}
	isRegular, interval := cadence.AddPicture(captureTime, activity.NodeTolerance), captureTime.Sub(previousTime)
	if a.isCongested(now) || a.hasInputGap() {
		s.Interrupt()
	}
	if captureTime.Sub(s.GetFrameEnd()) > frames.CaptureTolerance {
		if source == activity.Camera && captureTime.Sub(s.GetFrameEnd()) > maxCameraInterval {
			s.Interrupt()
		}
		s.sampleDelay(now.Sub(captureTime))
		s.AddFrame(activity.Frame{Start: captureTime, End: captureTime, FollowsLoss: !isContiguous && previousTime != 0, IsRegular: isRegular})
	}
	// An encoder can skip a picture in one layer alone.
	if !isRegular && isContiguous && interval < activity.MaxInputGap && !a.isCongested(now) {
		s.AddPeriod(activity.Period{Start: previousTime, End: captureTime, FollowsFrame: true})
	}
}

// AppendActivity appends a report for each source that is on.
func (u *Uplink) AppendActivity(reports []activity.Report, now eventloop.Time) []activity.Report {
	if u.activity == nil {
		return reports
	}
	for source := range activity.SourceCount {
		s := &u.activity.sources[source]
		if s.onTime == 0 {
			continue
		}
		report := activity.Report{MemberID: u.client.Config.MemberID, Source: source, OnTime: s.onTime, Periods: s.ListPeriods(now)}
		if source == activity.ScreenAudio && (u.ScreenAudio == nil || u.ScreenAudio.AudibleTime == 0) {
			report.OnTime = 0
		}
		reports = append(reports, report)
	}
	return reports
}
