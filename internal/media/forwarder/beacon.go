package forwarder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	beaconTicks = int(beacon.Interval / ingest.TickInterval)
	// For urgentBeaconPeriod after the start of a term or of a rejoin, the client's deadline
	// is near, and it gets a beacon at every tick.
	urgentBeaconPeriod = time.Second
	// maxInputGap without a packet from any client ends a term. One client's feedback comes at least every 250 ms.
	maxInputGap = 400 * time.Millisecond
	// A rejoin request within duplicateRequestTime of another may arrive after the offer that has ended the rejoin.
	duplicateRequestTime = 500 * time.Millisecond
	// A member counts as heard once its packets span minInputPeriod. Until then its speech may just have been lost.
	minInputPeriod = 80 * time.Millisecond
	// A sender counts as missing for at most maxMissingTime after the start of a term. A silent member is removed by then.
	maxMissingTime = 30 * time.Second
	// A microphone counts as speaking for speechHoldTime after its latest speech.
	speechHoldTime = 100 * time.Millisecond
	// speechConfirmTime is speechHoldTime plus a sender's usual delay.
	speechConfirmTime = 200 * time.Millisecond
)

// roomEvidence collects what a Room's beacons have in common.
type roomEvidence struct {
	room  *Room
	proof beacon.Proof
	// runningTerm is the period in which the room's ticks were on time, and inputTerm that in which packets arrived.
	runningTerm, inputTerm beacon.Term
	sections               sectionList
	// recoveredTime is the latest start of the other sections' term since which every sender's media has arrived.
	recoveredTime eventloop.Time
	// partitionTerms and remoteInputs come from the reports of the room's other partitions.
	partitionTerms map[int]beacon.Term
	remoteInputs   map[protocol.MemberID]MemberInput

	// The terms and oldestInputs are a cache, as of updateTime. The second input is for the member of the first.
	updateTime         eventloop.Time
	term, sectionsTerm beacon.Term
	oldestInputs       [2]MemberInput
	// microphonesTime is that of beacon.Evidence.
	microphonesTime eventloop.Time
}

// beaconState belongs to one Participant.
type beaconState struct {
	// The arrival times are those of the client's first and latest packet.
	firstArrivalTime, arrivalTime eventloop.Time
	rejoinTime, termStart         eventloop.Time
	// requestTime is that of the latest rejoin request. The beacon reports no earlier watermark.
	requestTime      eventloop.Time
	wasSenderMissing bool
	watermarks       beacon.Watermarks
}

func (s *beaconState) recordInput(arrivalTime eventloop.Time) {
	s.firstArrivalTime, s.arrivalTime = cmp.Or(s.firstArrivalTime, arrivalTime), arrivalTime
}

// SetProof takes the control loop's latest proof. Without one that rises, the clients of a silent room rejoin.
func (r *Room) SetProof(proof beacon.Proof) { r.evidence.proof, r.evidence.updateTime = proof, 0 }

// HandleRejoin records that the client has rejoined, and so needs no further notice of an earlier failure.
func (p *Participant) HandleRejoin() {
	now := p.engine.loop.Now()
	// An earlier offer may have ended the rejoin while this request was in flight.
	sendTime := max(now.Add(-p.uplink.GetMinRTT()/2), p.beacon.rejoinTime)
	p.beacon.rejoinTime, p.beacon.wasSenderMissing = sendTime, p.isSenderMissing(now, false)
	if sendTime.Sub(p.beacon.requestTime) > duplicateRequestTime {
		p.beacon.requestTime = sendTime
	}
}

// isSenderMissing reports whether another sender has not been heard in this term. For a new session
// it omits the senders that are connecting for the first time.
func (p *Participant) isSenderMissing(now eventloop.Time, isNewSession bool) bool {
	shared := &p.room.evidence
	shared.refresh(now)
	termStart := max(shared.term.Start, p.beacon.termStart)
	for _, ownership := range shared.proof.Ownership {
		termStart = max(termStart, ownership.Start)
	}
	isMissing := func(sender beacon.Sender) bool {
		inputTime := shared.GetInputTime(sender.MemberID)
		return sender.MemberID != p.config.MemberID && sender.Publishing != protocol.Publishing{} && !sender.HasOwnOutage &&
			(sender.IsInherited || !isNewSession || inputTime != 0) && inputTime < termStart
	}
	return now.Sub(termStart) < maxMissingTime && slices.ContainsFunc(shared.proof.Senders, isMissing) ||
		shared.isRemoteSenderMissing(now, termStart, isNewSession)
}

func (p *Participant) initializeBeacon(isNewSession bool) {
	now := p.engine.loop.Now()
	if isNewSession {
		// Its handshake has just ended, and no earlier failure concerns it.
		p.room.evidence.inputTerm.Extend(now, maxInputGap)
		p.beacon.rejoinTime, p.beacon.wasSenderMissing = now, p.isSenderMissing(now, true)
	}
	p.room.evidence.refresh(now)
}

// IsPublished implements egress.Senders.
func (e *roomEvidence) IsPublished(track protocol.Track) bool {
	compareID := func(sender beacon.Sender, id protocol.MemberID) int { return cmp.Compare(sender.MemberID, id) }
	index, isFound := slices.BinarySearchFunc(e.proof.Senders, track.MemberID, compareID)
	if track.Source == protocol.SourceScreen {
		return isFound && e.proof.Senders[index].Publishing.Screen
	}
	return isFound && e.proof.Senders[index].Publishing.Camera
}

// GetInputTime implements egress.Senders.
func (e *roomEvidence) GetInputTime(memberID protocol.MemberID) eventloop.Time {
	p := e.room.participantsByMember[memberID]
	switch {
	case p == nil:
		return e.remoteInputs[memberID].Time
	case p.beacon.arrivalTime.Sub(p.beacon.firstArrivalTime) < minInputPeriod:
		return 0
	default:
		return p.beacon.arrivalTime.Add(-p.uplink.Microphone.GetPresentDelay())
	}
}

func (e *roomEvidence) getInput(memberID protocol.MemberID) MemberInput {
	p := e.room.participantsByMember[memberID]
	if p == nil {
		return e.remoteInputs[memberID]
	}
	wasSpeaking := p.beacon.arrivalTime.Sub(p.uplink.Microphone.SpeechTime) < speechHoldTime
	return MemberInput{memberID, e.GetInputTime(memberID), wasSpeaking}
}

// listInputs returns this partition's report to the others.
func (e *roomEvidence) listInputs() (videoInputs, audioInputs []MemberInput) {
	for _, sender := range e.proof.Senders {
		switch {
		case e.room.participantsByMember[sender.MemberID] == nil:
		case IsListedAcrossSections(sender.Publishing):
			videoInputs = append(videoInputs, e.getInput(sender.MemberID))
		case sender.Publishing.HasAudio():
			audioInputs = append(audioInputs, e.getInput(sender.MemberID))
		}
	}
	return videoInputs, audioInputs
}

func (e *roomEvidence) handlePartitionReport(peer *relayPeer, batch *RelayBatch) {
	if e.partitionTerms == nil {
		e.partitionTerms, e.remoteInputs = map[int]beacon.Term{}, map[protocol.MemberID]MemberInput{}
	}
	if e.room.relay.isOwnSection(peer) {
		term := e.partitionTerms[peer.id.WorkerIndex]
		// The opening of a partition is no failure.
		term.End = cmp.Or(term.End, e.room.engine.loop.Now())
		term.Extend(e.room.engine.loop.Now(), egress.StallThreshold)
		e.partitionTerms[peer.id.WorkerIndex] = term
		e.recordInputs(peer, batch.AudioInputs)
	} else if batch.Report != nil {
		e.sections.handleReport(peer, batch.Report)
	}
	e.recordInputs(peer, batch.VideoInputs)
}

func (e *roomEvidence) recordInputs(peer *relayPeer, inputs []MemberInput) {
	for _, input := range inputs {
		input.Time = input.Time.AddIfSet(peer.clockOffset)
		if input.Time >= e.remoteInputs[input.MemberID].Time {
			e.remoteInputs[input.MemberID] = input
		}
	}
}

// refresh runs at the ticks of all the room's participants, and does its work at most twice in each interval.
func (e *roomEvidence) refresh(now eventloop.Time) {
	if now.Sub(e.updateTime) < ingest.TickInterval/2 {
		return
	}
	e.runningTerm.Extend(now, egress.StallThreshold)
	e.inputTerm.Extend(e.room.engine.egress.InputTime, maxInputGap)
	e.updateTime, e.term = now, e.runningTerm.Intersect(e.inputTerm)
	for _, term := range e.partitionTerms {
		e.term = e.term.Intersect(term)
	}
	// The entries of members that have left stop rising.
	maps.DeleteFunc(e.remoteInputs, func(_ protocol.MemberID, input MemberInput) bool {
		return now.Sub(input.Time) > relayIdleTime
	})
	first := MemberInput{Time: e.sections.getSilenceTime(now)}
	second := first
	e.microphonesTime = e.sections.getHeardTime(now)
	for _, sender := range e.proof.Senders {
		if !sender.Publishing.HasAudio() {
			continue
		}
		input := MemberInput{MemberID: sender.MemberID, Time: e.GetInputTime(sender.MemberID)}
		if !sender.HasOwnOutage {
			e.microphonesTime = min(e.microphonesTime, input.Time)
		}
		if p := e.room.participantsByMember[sender.MemberID]; p == nil {
			input.Time = e.remoteInputs[sender.MemberID].getSilenceTime()
		} else if !p.uplink.Microphone.IsSilent {
			// A failing network may pass the sender's other packets and drop its speech.
			input.Time = min(input.Time, e.room.engine.egress.GetDeliveryTerm(now).End)
		}
		if input.Time < first.Time {
			first, second = input, first
		} else if input.Time < second.Time {
			second = input
		}
	}
	e.oldestInputs = [...]MemberInput{first, second}
	e.updateSectionsTerm()
}

// getSilenceTime returns until when every open microphone but the receiver's own has been heard.
func (e *roomEvidence) getSilenceTime(receiverID protocol.MemberID) eventloop.Time {
	if e.oldestInputs[0].MemberID == receiverID {
		return e.oldestInputs[1].Time
	}
	return e.oldestInputs[0].Time
}

func (p *Participant) sendBeaconIfDue(now eventloop.Time) {
	p.room.evidence.refresh(now)
	startTime := max(p.room.evidence.term.Start, p.beacon.termStart, p.beacon.rejoinTime)
	if p.tickCount%beaconTicks == 0 || now.Sub(startTime) < urgentBeaconPeriod {
		p.sendBeacon(now)
	}
}

func (p *Participant) sendBeacon(now eventloop.Time) {
	shared, state, message := &p.room.evidence, &p.beacon, &p.engine.beacon
	if !p.config.Capabilities.HasBeacon || !p.receiver.IsConnected || shared.proof.Ownership == nil {
		return
	}
	listTime := state.watermarks.GetListTime(state.rejoinTime, &shared.proof)
	delivery := p.engine.egress.GetDeliveryTerm(now)
	speechTime, speechMargin := p.receiver.GetSpeechTime()
	evidence := beacon.Evidence{
		Term: shared.term, RejoinTime: state.rejoinTime,
		SpeechTime:   min(speechTime, max(delivery.End, p.receiver.GetDeliveredSpeechTime())),
		SectionsTerm: &shared.sectionsTerm, WasSenderMissing: state.wasSenderMissing,
		MicrophonesTime: shared.microphonesTime, DeliveryTerm: delivery,
	}
	message.Tiles = p.receiver.CollectTiles(now, listTime, shared, &evidence, message.Tiles[:0])
	isOtherSpeaker := func(source *ingest.Microphone) bool {
		return source.MemberID != p.config.MemberID && now.Sub(source.SpeechTime) < speechHoldTime
	}
	message.HasSpeech = p.config.Rights.CanSubscribe && slices.ContainsFunc(p.room.audible.sources, isOtherSpeaker)
	if !message.HasSpeech {
		evidence.SilenceTime = shared.getSilenceTime(p.config.MemberID)
	}
	state.termStart = state.watermarks.Raise(&evidence, &shared.proof).Start
	// The speech may have ended with the node's input. The client must still confirm a watermark that rests on it.
	message.HasSpeech = message.HasSpeech ||
		speechTime != 0 && state.watermarks.Audio.Sub(speechTime) < speechConfirmTime+speechMargin

	arrivalTime := now.Add(p.receiver.GetEstimator().GetMinRTT() / 2)
	message.SendMillis = uint32(now / eventloop.Time(time.Millisecond))
	message.AudioAge = arrivalTime.Sub(max(state.watermarks.Audio, state.requestTime))
	message.VideoAge = arrivalTime.Sub(max(state.watermarks.Video, state.requestTime))
	p.receiver.SendBeacon(now, message)
}
