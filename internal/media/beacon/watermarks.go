package beacon

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// MaxProofGap is the longest time between two proofs of ownership within one Term.
const MaxProofGap = 300 * time.Millisecond

// videoTermLag is how long a partial failure may take to end the Term, and the client still rejoin in time.
const videoTermLag = 1200 * time.Millisecond

// videoDeadline is the promised time for video to resume.
const videoDeadline = 3 * time.Second

// maxCaptureError is how much later than the truth a frame's capture time may be. The node infers that time from the
// fastest arrival, and every frame of a new sender may have waited in its pacer.
const maxCaptureError = 300 * time.Millisecond

// MaxSpeechError is the same for speech, which may have queued behind such frames, less the client's own margin.
const MaxSpeechError = 200 * time.Millisecond

// A failure may cost the end of an utterance, and a second one the start of the next, and the two gaps add up. So for
// lostSpeechPeriod after an interruption, a receiver that has been sent no speech since is assumed to have lost
// maxLostSpeech. Higher values cover more such pairs, and make more weak links rejoin after a single failure.
const maxLostSpeech, lostSpeechPeriod = 300 * time.Millisecond, 5 * time.Second

// Term is an unbroken period for which a node has evidence that it has not failed.
type Term struct{ Start, End eventloop.Time }

// Extend adds evidence of the given time. After a gap of over maxGap it starts a new Term.
func (t *Term) Extend(at eventloop.Time, maxGap time.Duration) {
	if at.Sub(t.End) > maxGap {
		t.Start = max(t.Start, at)
	}
	t.End = max(t.End, at)
}

// IsCurrent reports whether the Term has lasted until at most MaxProofGap before now.
func (t Term) IsCurrent(now eventloop.Time) bool { return now.Sub(t.End) <= MaxProofGap }

// Intersect returns the Term for which both kinds of evidence hold.
func (t Term) Intersect(other Term) Term {
	return Term{max(t.Start, other.Start), min(t.End, other.End)}
}

// confirm raises a watermark that has reached the Term to its End. Media that has flowed since the
// last failure can be missing again only through a client's link, which a rejoin would not repair.
func (t Term) confirm(watermark eventloop.Time) eventloop.Time {
	if watermark < t.Start {
		return watermark
	}
	return max(watermark, t.End)
}

// Proof is what the control loop knows about one room. It is immutable.
type Proof struct {
	// Ownership has one Term for each source that would report a takeover: each standby, and the cluster as a whole.
	Ownership []Term
	// Roster is the period in which no other node can have admitted or unmuted a member.
	Roster Term
	// LossTime is when the node last began to lose many of its packets. That starts a term of delivery, although some
	// clients still get runs of them.
	LossTime eventloop.Time
	// While a standby is silent, Members lists everyone whom its takeover would move. For as long as they are all
	// heard, it has not taken the room, and the roster is proven until UnmovedRosterTime. Otherwise that time is 0.
	Members           []protocol.MemberID
	UnmovedRosterTime eventloop.Time
	// Senders are the members whose media is expected, in ascending order of MemberID.
	Senders []Sender
}

// IsCurrent reports whether every source of the Proof is current.
func (p *Proof) IsCurrent(now eventloop.Time) bool {
	return p.Roster.IsCurrent(now) && !slices.ContainsFunc(p.Ownership, func(term Term) bool { return !term.IsCurrent(now) })
}

// Sender is a member and the sources that it has turned on.
type Sender struct {
	MemberID   protocol.MemberID
	Publishing protocol.Publishing
	// IsInherited means that the member joined an earlier owner.
	IsInherited bool
	// HasOwnOutage means that the member is absent through its own link. That costs the others at most one rejoin.
	HasOwnOutage bool
	// ConnectTime is when a member that joined this owner first connected, or 0. No media from before it is expected.
	ConnectTime eventloop.Time
}

// Evidence is what the forwarding path knows about one receiver. Its times are capture times on the node's clock.
type Evidence struct {
	// Term is the period in which the room's workers ran and received packets.
	Term Term
	// SectionTimes holds, for each other section with senders, until when no media of it has been missed.
	SectionTimes []eventloop.Time
	// SectionRestartTime is when one of them with video last recovered from a failure, which starts a term for video.
	SectionRestartTime eventloop.Time
	// DeliveryTerm is the period in which the node's network has worked.
	DeliveryTerm Term
	// RejoinTime is when the client last rejoined. It then knew of every earlier failure.
	RejoinTime eventloop.Time
	// WasSenderMissing means that a sender had not been heard in this term by RejoinTime. Such a rejoin does not
	// let the term confirm a watermark, since a further failure that prolongs the absence may be undetectable.
	WasSenderMissing bool
	// MicrophonesTime is until when every microphone that a failure may have cut off has been heard. While one has
	// not been heard in this term, the speech of the others does not let the term confirm the audio watermark.
	MicrophonesTime eventloop.Time
	// SpeechTime is that of the latest speech sent to the receiver.
	SpeechTime eventloop.Time
	// SpeechLimit is until when the speech of one section shows that the others work too, or 0 without a limit.
	SpeechLimit eventloop.Time
	// SilenceTime is until when every other open microphone has been heard, or 0 while one of them speaks.
	SilenceTime eventloop.Time
	// RosterTime is Proof.UnmovedRosterTime, or until when all of Proof.Members have been heard if that is earlier.
	RosterTime eventloop.Time
	// PictureTime is the oldest of the expected tiles' latest frames sent to the receiver.
	PictureTime eventloop.Time
	// ListedTime is the oldest latest frame of the tiles that the beacon lists. The video watermark does not pass it.
	ListedTime eventloop.Time
	// IsVideoStopped means that every tile is paused for the downlink, and that the client has not rejoined for that.
	IsVideoStopped bool
}

// Watermarks are those of one receiver. They never fall.
type Watermarks struct {
	Audio, Video eventloop.Time
	// LostSpeech adds to the age of Audio, as far as that rests on silence.
	LostSpeech time.Duration
	// listTime rises only in a term that has lasted for videoDeadline, in which a sender's freeze or a pause should
	// make nobody rejoin.
	listTime eventloop.Time
	// microphones is the highest Evidence.MicrophonesTime.
	microphones eventloop.Time
}

// Raise applies the latest evidence and proof, and returns the Term for which all of them hold.
func (w *Watermarks) Raise(evidence *Evidence, proof *Proof) Term {
	// A source may stay out of reach, as when a standby hangs while the store is down.
	// That costs a client one rejoin, after which the other sources suffice.
	waiveIfRejoined := func(term Term) Term {
		if !term.IsCurrent(evidence.RejoinTime) {
			term.End = eventloop.Never
		}
		return term
	}
	roster := waiveIfRejoined(proof.Roster)
	term := evidence.Term.Intersect(roster)
	rosterTime := max(roster.End, evidence.RosterTime)
	for _, ownership := range proof.Ownership {
		ownership = waiveIfRejoined(ownership)
		term = term.Intersect(ownership)
		if roster.End == eventloop.Never {
			// The remaining sources replace the roster's proof, so that a further failure costs a further rejoin.
			rosterTime = min(rosterTime, ownership.End)
		}
	}
	getSectionTerm := func(provenTime eventloop.Time) Term {
		// This node's own term has not restarted, so it would confirm the watermarks at once.
		if evidence.WasSenderMissing {
			return Term{End: provenTime}
		}
		return waiveIfRejoined(Term{End: provenTime})
	}
	for _, provenTime := range evidence.SectionTimes {
		term = term.Intersect(getSectionTerm(provenTime))
	}
	delivery := waiveIfRejoined(evidence.DeliveryTerm)
	term = term.Intersect(delivery)
	rejoinTime := evidence.RejoinTime
	if evidence.WasSenderMissing {
		rejoinTime = 0
	}
	speechTime := evidence.SpeechTime
	if evidence.SpeechLimit != 0 {
		speechTime = min(speechTime, getSectionTerm(evidence.SpeechLimit).End)
	}
	if speechTime.Sub(term.Start) < MaxSpeechError {
		// It may have been captured before the failure that started the term.
		speechTime = min(speechTime, term.Start-1)
	}
	w.Audio = max(w.Audio, rejoinTime, speechTime, min(evidence.SilenceTime, rosterTime))
	w.microphones = max(w.microphones, rejoinTime, evidence.MicrophonesTime)
	if w.microphones >= term.Start {
		w.Audio = term.confirm(w.Audio)
	}
	video := max(w.Video, rejoinTime, min(evidence.PictureTime, delivery.End).Add(-maxCaptureError))
	videoStart := max(term.Start, evidence.SectionRestartTime)
	// A node that loses few packets looks like a slow link to each receiver, and may never end its term.
	if !evidence.IsVideoStopped {
		video = Term{videoStart, term.End.Add(-videoTermLag)}.confirm(video)
	}
	w.Video = max(w.Video, rejoinTime, min(video, evidence.ListedTime))
	w.LostSpeech = 0
	if start := evidence.Term.Start; max(evidence.SpeechTime, evidence.RejoinTime) < start && w.Audio.Sub(start) < lostSpeechPeriod {
		w.LostSpeech = min(maxLostSpeech, w.Audio.Sub(speechTime))
	}
	if term.End.Sub(videoStart) >= videoDeadline {
		w.listTime = max(w.listTime, term.End.Add(-videoTermLag))
	}
	return term
}

// GetListTime returns the capture time after which a frame that was sent makes the beacon list its tile.
func (w *Watermarks) GetListTime(rejoinTime eventloop.Time) eventloop.Time {
	return max(w.listTime, rejoinTime)
}
