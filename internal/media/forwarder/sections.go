package forwarder

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// reportTimeout without a section's report counts as a fault of the relay, since a takeover is shorter.
const reportTimeout = 3 * time.Second

// After pathTestDelay without one, the control plane tests the path to that section.
const pathTestDelay = time.Second

// A section whose reports stop while it has a speaker holds the audio watermark at once, whatever else is audible. One
// that was silent does so after silentSectionTimeout, so that its takeover by another region makes nobody else rejoin.
const silentSectionTimeout = 2 * time.Second

// maxReportAge exceeds the age of the evidence from a working section in the farthest region.
const maxReportAge = 500 * time.Millisecond

// sectionSet is what a partition knows of the room's other sections, which are on other nodes.
//
// One rule relates them to the watermarks: a section with senders holds every term at the time until which this
// partition has missed none of its media. After a failure that is so again once the section has heard all its
// microphones. Each receiver's video must then resume, as after a failure of this section.
type sectionSet struct {
	room       *Room
	isSpanning bool
	ownIndex   int
	// isInherited means that this section has had an earlier owner.
	isInherited bool
	// bridge is nil except in the first partition.
	bridge       *relay.Bridge
	others       []otherSection
	videoSenders map[protocol.MemberID]beacon.Sender
	// overdueIndexes is the latest argument of RoomConfig.HandleOverdueSections.
	overdueIndexes []int
	// heardTime is the highest roomEvidence.microphonesTime.
	heardTime eventloop.Time

	// The other fields are a cache for the beacons, whose beacon.Evidence has the same.
	restartTime, speechLimit eventloop.Time
	provenTimes              []eventloop.Time
	silenceTime              eventloop.Time
}

type otherSection struct {
	relay.Section

	report relay.Report
	// reportTime is its arrival, or when the section was added.
	reportTime eventloop.Time
	// term is the period in which its reports have arrived, and have all been of one of its own terms.
	term       beacon.Term
	provenTime eventloop.Time
	// restartTime is the start of its latest term but the first, or 0.
	restartTime eventloop.Time
	// hasWorked means that a term has lasted. The first reports of a new section end before the start of its term.
	hasWorked bool
}

// SetSections declares that the room spans nodes, or replaces its topology.
func (r *Room) SetSections(topology relay.Topology) {
	s, loop := &r.sections, r.engine.worker.Loop
	r.Spread(false)
	others := make([]otherSection, len(topology.Others))
	s.videoSenders = map[protocol.MemberID]beacon.Sender{}
	for index, section := range topology.Others {
		// The opening of a section is no failure.
		others[index] = otherSection{provenTime: loop.Now(), reportTime: loop.Now()}
		if previous := s.findSection(section.Index); previous != nil {
			others[index] = *previous
		}
		others[index].Section = section
		for _, sender := range section.VideoSenders {
			s.videoSenders[sender.MemberID] = beacon.Sender{
				MemberID: sender.MemberID, Publishing: sender.Publishing, HasOwnOutage: sender.HasOwnOutage,
			}
		}
	}
	s.isSpanning, s.ownIndex, s.others, r.evidence.updateTime = true, topology.Own.Index, others, 0
	switch {
	case s.bridge != nil:
		s.bridge.SetTopology(topology)
	case !r.partitions.isFollower:
		config := relay.Config{Loop: loop, Random: r.config.Random, Send: r.config.SendDatagram, Deliver: s.deliverBatch}
		config.GetReceiverLimit = func() bwe.Bitrate { return r.engine.worker.ReceiverLimit }
		s.bridge = relay.NewBridge(config, topology)
		r.partitions.repeatState()
		for _, index := range slices.Sorted(maps.Keys(r.partitions.peerDemands)) {
			s.bridge.HandleBatch(index, &relay.Batch{Demands: r.partitions.peerDemands[index]})
		}
	}
}

var errNoBridge = errors.New("partition has no bridge to other sections")

// HandleSectionDatagram takes a datagram with the route of the room's topology, and does not retain it.
func (r *Room) HandleSectionDatagram(datagram []byte) error {
	if r.sections.bridge == nil {
		return errNoBridge
	}
	return r.sections.bridge.HandleDatagram(datagram)
}

func (s *sectionSet) close() {
	if s.bridge != nil {
		s.bridge.Close()
	}
}

func (s *sectionSet) deliverBatch(batch *relay.Batch) {
	s.room.config.SendRelay(batch)
	s.room.HandleRelay(bridgeIndex, batch)
}

func (s *sectionSet) findSection(index int) *otherSection {
	for position := range s.others {
		if s.others[position].Index == index {
			return &s.others[position]
		}
	}
	return nil
}

// completeDemands adds what only the tracks of other sections need. A new owner's keyframes bypass the budget, which a
// large audience always uses up.
func (s *sectionSet) completeDemands(now eventloop.Time, demands []ingest.Demand) {
	isRestoring := s.isInherited && now.Sub(s.room.openTime) < connection.RestorationTime
	for index := range demands {
		demand := &demands[index]
		if _, isRemote := s.videoSenders[demand.ID.MemberID]; !isRemote {
			continue
		}
		track := s.room.egress.FindTrack(demand.ID)
		if isRestoring && track.FrameTime == 0 || demand.Urgency == keyframe.Recovery && s.isOverdueAfterRestart(now, demand.ID) {
			demand.Urgency = max(demand.Urgency, keyframe.Outage)
		}
	}
}

// isOverdueAfterRestart reports whether a tile of track needs the request that its sender's new owner has reserved.
func (s *sectionSet) isOverdueAfterRestart(now eventloop.Time, track protocol.Track) bool {
	return slices.ContainsFunc(s.others, func(section otherSection) bool {
		age := now.Sub(section.restartTime)
		return age > ingest.ResumeWait && age < connection.RestorationTime &&
			slices.ContainsFunc(section.VideoSenders, func(sender relay.VideoSender) bool { return sender.MemberID == track.MemberID })
	})
}

// isAwaitingSubscribers reports whether the other sections' demands may not have reached this new owner yet.
func (s *sectionSet) isAwaitingSubscribers(now eventloop.Time) bool {
	return s.isSpanning && s.isInherited && now.Sub(s.room.openTime) < relay.ReplayPeriod
}

func (s *sectionSet) checkReports(now eventloop.Time) {
	var overdueIndexes []int
	for index := range s.others {
		age := now.Sub(s.others[index].reportTime)
		if age > pathTestDelay {
			overdueIndexes = append(overdueIndexes, s.others[index].Index)
		}
		if age > reportTimeout {
			s.room.engine.Counters.OverdueSectionReports++
		}
	}
	if handle := s.room.config.HandleOverdueSections; handle != nil && !slices.Equal(overdueIndexes, s.overdueIndexes) {
		s.overdueIndexes = overdueIndexes
		handle(overdueIndexes)
	}
}

// sendReport tells the other sections this one's evidence, if this partition has the bridge.
func (s *sectionSet) sendReport(now eventloop.Time) {
	if s.bridge == nil {
		return
	}
	s.checkReports(now)
	e, report := &s.room.evidence, relay.Report{Dominant: s.room.egress.Dominant, HasRecorder: s.room.activity.hasSectionRecorder(now)}
	if e.refreshCache(now); e.proof.Ownership != nil {
		report.Term = e.term
		for _, ownership := range e.proof.Ownership {
			// A silent standby has not taken the section for as long as all its members are heard.
			report.Term = report.Term.Intersect(beacon.Term{End: max(ownership.End, e.rosterTime)})
		}
		if s.heardTime = max(s.heardTime, e.microphonesTime); s.heardTime < report.Term.Start {
			report.Term = beacon.Term{}
		}
		rosterTime := max(e.proof.Roster.End, e.rosterTime)
		report.SilenceTime = min(e.silences[0].Time, rosterTime)
	}
	s.bridge.SendReport(report)
}

func (s *sectionSet) handleReport(report *relay.SectionReport) {
	// A new owner of section 0 learns the dominant speaker from the others.
	if report.Dominant != 0 && (report.Index == 0 || s.room.egress.Dominant == 0) {
		s.room.partitions.setDominant(report.Dominant)
	}
	if section := s.findSection(report.Index); section != nil {
		section.report, section.reportTime = report.Report, s.room.engine.worker.Loop.Now()
		section.extendTerm(report.Term)
	}
}

func (s *otherSection) extendTerm(reported beacon.Term) {
	previousEnd := s.term.End
	s.hasWorked = s.hasWorked || previousEnd > s.term.Start
	s.term.Extend(reported.End, maxInputGap)
	s.term.Start, s.provenTime = max(s.term.Start, reported.Start), max(s.provenTime, s.term.End)
	if s.hasWorked && s.term.Start > previousEnd {
		s.restartTime = s.term.Start
	}
}

func (s *sectionSet) refreshCache(now eventloop.Time) {
	s.provenTimes, s.silenceTime, s.speechLimit = s.provenTimes[:0], now, 0
	for index := range s.others {
		section := &s.others[index]
		if !section.HasSenders {
			section.provenTime = now
			continue
		}
		if len(section.VideoSenders) > 0 {
			s.restartTime = max(s.restartTime, section.restartTime)
		}
		limit := section.reportTime
		if wasSilent := limit.Sub(section.report.SilenceTime) < silentSectionTimeout; wasSilent || section.report == (relay.Report{}) {
			limit = limit.Add(silentSectionTimeout)
		}
		s.speechLimit = min(cmp.Or(s.speechLimit, limit), limit)
		s.provenTimes = append(s.provenTimes, section.provenTime)
		s.silenceTime = min(s.silenceTime, section.report.SilenceTime)
	}
}

// isAnyMissing reports whether a section with senders is out. A further failure of it would start no term here.
func (s *sectionSet) isAnyMissing(now eventloop.Time) bool {
	return slices.ContainsFunc(s.provenTimes, func(provenTime eventloop.Time) bool {
		return now.Sub(provenTime) > maxReportAge && now.Sub(provenTime) < maxMissingTime
	})
}
