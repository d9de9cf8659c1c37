package recording

import (
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
)

var activitySources = [activity.SourceCount]Source{
	activity.Microphone: SourceMicrophone, activity.Camera: SourceCamera, activity.Screen: SourceScreen, activity.ScreenAudio: SourceScreenAudio,
}

// handleActivity takes the nodes' proofs. They also reveal the sources that the roster does not show yet.
func (s *session) handleActivity(now time.Duration, packet activity.Packet) {
	s.coverage.addReport(min(packet.Time.Sub(s.startTime), now))
	for _, report := range packet.Reports {
		m, source := s.members[report.MemberID], activitySources[report.Source]
		isNew := m == nil || m.tracks[source] == nil
		if isNew {
			if _, hasLeft := s.formerMembers[report.MemberID]; hasLeft || m == nil && report.OnTime == 0 {
				continue
			}
			m = s.acquireMember(now, report.MemberID)
		}
		t := s.acquireTrack(now, m, source)
		t.isUnheard = (isNew || t.isUnheard) && report.OnTime == 0
		if report.OnTime != 0 {
			t.markOn(report.OnTime.Sub(s.startTime))
		}
		for _, reported := range report.Periods {
			t.addProof(period{reported.Start.Sub(s.startTime), reported.End.Sub(s.startTime)}, reported)
		}
	}
}

// addProof takes reported, whose times on the recording's clock are those of proven.
func (t *track) addProof(proven period, reported activity.Period) {
	if reported.IsLost {
		t.lost.addPeriod(proven.start, proven.end)
		return
	}
	if t.Source.IsVideo() {
		proven.start = t.findIdleStart(proven, reported.FollowsFrame)
	} else {
		t.edges.addSilence(proven, reported)
	}
	// The next picture can be dated a little before the end of the period.
	if !t.Source.IsVideo() || proven.end-proven.start > proofTolerance/2 {
		t.quiet.addPeriod(proven.start-proofTolerance, proven.end+proofTolerance)
	}
}
