package forwarder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxInputGap without a packet from any client ends a term. One client's feedback comes at least every 250 ms.
	maxInputGap = 400 * time.Millisecond
	// A member counts as heard once its packets span minInputPeriod. Until then its speech may just have been lost.
	minInputPeriod = 80 * time.Millisecond
	// A microphone counts as speaking for speechHoldTime after its latest speech.
	speechHoldTime = 100 * time.Millisecond
)

// roomEvidence collects what a Room's beacons have in common.
type roomEvidence struct {
	room  *Room
	proof beacon.Proof
	// runningTerm is the period in which the room's ticks were on time, and inputTerm that in which packets arrived.
	runningTerm, inputTerm beacon.Term
	// partitionTerms and remoteInputs come from the reports of the room's other partitions.
	partitionTerms map[int]beacon.Term
	remoteInputs   map[protocol.MemberID]relay.MemberInput

	// The other fields are a cache, as of updateTime.
	updateTime eventloop.Time
	term       beacon.Term
	silences   oldestSilences
	// microphonesTime and rosterTime are those of beacon.Evidence.
	microphonesTime, rosterTime eventloop.Time
}

// SetProof takes the control loop's latest proof. Without one that rises, the clients of a silent room rejoin.
func (r *Room) SetProof(proof beacon.Proof) {
	r.evidence.proof, r.evidence.updateTime, r.egress.Ownership = proof, 0, proof.Ownership
}

// getSender returns the zero value for a member whose media is not expected.
func (e *roomEvidence) getSender(memberID protocol.MemberID) beacon.Sender {
	compareID := func(sender beacon.Sender, id protocol.MemberID) int { return cmp.Compare(sender.MemberID, id) }
	if index, isFound := slices.BinarySearchFunc(e.proof.Senders, memberID, compareID); isFound {
		return e.proof.Senders[index]
	}
	return e.room.sections.videoSenders[memberID]
}

func (e *roomEvidence) isPublished(track protocol.Track) bool {
	publishing := e.getSender(track.MemberID).Publishing
	if track.Source == protocol.SourceScreen {
		return publishing.Screen
	}
	return publishing.Camera
}

// getInput also covers the members of other partitions, and the relayed ones of other sections.
func (e *roomEvidence) getInput(memberID protocol.MemberID) relay.MemberInput {
	p := e.room.participantsByMember[memberID]
	if m := e.room.partitions.mirrorsByMember[memberID]; p == nil && m != nil && m.partitionIndex == bridgeIndex {
		return relay.MemberInput{MemberID: memberID, Time: m.GetInputTime()}
	}
	if p == nil {
		return e.remoteInputs[memberID]
	}
	state, source := p.getClient(), &p.uplink.Microphone
	input := relay.MemberInput{MemberID: memberID, WasSpeaking: state.ArrivalTime.Sub(source.SpeechTime) < speechHoldTime}
	if state.ArrivalTime.Sub(state.FirstArrivalTime) >= minInputPeriod {
		input.Time = state.ArrivalTime.Add(-source.GetPresentDelay())
	}
	return input
}

// listInputs returns this partition's report to the others.
func (e *roomEvidence) listInputs() (inputs []relay.MemberInput) {
	for _, sender := range e.proof.Senders {
		if e.room.participantsByMember[sender.MemberID] != nil {
			inputs = append(inputs, e.getInput(sender.MemberID))
		}
	}
	for _, id := range e.proof.Members {
		if e.room.participantsByMember[id] != nil {
			inputs = append(inputs, e.getInput(id))
		}
	}
	return inputs
}

func (e *roomEvidence) handlePartitionReport(partitionIndex int, inputs []relay.MemberInput) {
	if e.partitionTerms == nil {
		e.partitionTerms, e.remoteInputs = map[int]beacon.Term{}, map[protocol.MemberID]relay.MemberInput{}
	}
	now, term := e.room.engine.worker.Loop.Now(), e.partitionTerms[partitionIndex]
	// The opening of a partition is no failure.
	term.End = cmp.Or(term.End, now)
	term.Extend(now, connection.StallThreshold)
	e.partitionTerms[partitionIndex] = term
	for _, input := range inputs {
		if input.Time >= e.remoteInputs[input.MemberID].Time {
			e.remoteInputs[input.MemberID] = input
		}
	}
}

// refreshCache runs at the ticks of all the room's participants, and does its work at most twice in each interval.
func (e *roomEvidence) refreshCache(now eventloop.Time) {
	if now.Sub(e.updateTime) < connection.TickInterval/2 {
		return
	}
	engine := e.room.engine
	e.runningTerm.Extend(now, connection.StallThreshold)
	e.inputTerm.Extend(engine.worker.InputTime, maxInputGap)
	e.updateTime, e.term = now, e.runningTerm.Intersect(e.inputTerm)
	for _, term := range e.partitionTerms {
		e.term = e.term.Intersect(term)
	}
	// The entries of members that have left stop rising.
	maps.DeleteFunc(e.remoteInputs, func(_ protocol.MemberID, input relay.MemberInput) bool { return now.Sub(input.Time) > relayIdleTime })
	e.rosterTime = e.proof.UnmovedRosterTime
	for _, id := range e.proof.Members {
		e.rosterTime = min(e.rosterTime, e.getInput(id).Time)
	}
	e.silences = oldestSilences{{Time: now}, {Time: now}}
	e.microphonesTime = now
	for _, sender := range e.proof.Senders {
		if !sender.Publishing.Microphone {
			continue
		}
		input := e.getInput(sender.MemberID)
		input.MemberID, input.Time = sender.MemberID, max(input.Time, sender.ConnectTime)
		if !sender.HasOwnOutage {
			e.microphonesTime = min(e.microphonesTime, input.Time)
		}
		switch p := e.room.participantsByMember[sender.MemberID]; {
		case input.WasSpeaking:
			// That speech may not have been forwarded, or not have reached the other partitions or sections.
			input.Time = sender.ConnectTime
		case p != nil && !p.uplink.Microphone.IsSilent:
			// A failing network may pass the sender's other packets and drop its speech.
			input.Time = min(input.Time, engine.egress.Delivery.GetTerm(now).End)
		}
		e.silences.addInput(input)
	}
	e.room.sections.refreshCache(now)
}

// oldestSilences holds the two microphones that have been silent until the earliest times. The second is for the member of the first.
type oldestSilences [2]relay.MemberInput

func (s *oldestSilences) addInput(input relay.MemberInput) {
	if input.Time < s[0].Time {
		s[0], s[1] = input, s[0]
	} else if input.Time < s[1].Time {
		s[1] = input
	}
}

// getSilenceTime returns until when every open microphone but the receiver's own has been heard.
func (s *oldestSilences) getSilenceTime(receiverID protocol.MemberID) eventloop.Time {
	if s[0].MemberID == receiverID {
		return s[1].Time
	}
	return s[0].Time
}
