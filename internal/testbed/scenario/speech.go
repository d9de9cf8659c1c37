package scenario

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// overlapDivisor makes a second speaker overlap a tenth of each turn.
const overlapDivisor = 10

// IsSpeaking reports whether the participant speaks at the given time.
func (p *Participant) IsSpeaking(at time.Duration) bool {
	index := sort.Search(len(p.Speech), func(index int) bool { return p.Speech[index].End > at })
	return index < len(p.Speech) && p.Speech[index].Contains(at)
}

// drawSpeech deals speaker turns among the present members outside the audience, and returns their count.
func (r *Room) drawSpeech(random *rand.Rand, turnLength Range[time.Duration], duration time.Duration) (turnCount int) {
	var speaker *Participant
	speakers := slices.DeleteFunc(slices.Clone(r.Members), func(member *Participant) bool { return member.IsAudience })
	for at := time.Duration(0); at < duration; turnCount++ {
		next := drawSpeaker(random, speakers, at, speaker)
		if next == nil && (speaker == nil || !speaker.IsPresent(at)) {
			at = findNextJoin(speakers, at)
			continue
		}
		if next != nil {
			speaker = next
		}
		length := turnLength.draw(random)
		turn := Interval{at, min(at+length, speaker.LeaveAt)}
		speaker.Speech = append(speaker.Speech, turn)

		overlapLength := (turn.End - turn.Start) / overlapDivisor
		overlapStart := Range[time.Duration]{turn.Start, turn.End - overlapLength}.draw(random)
		if second := drawSpeaker(random, speakers, overlapStart, speaker); second != nil {
			second.Speech = append(second.Speech, Interval{overlapStart, min(overlapStart+overlapLength, second.LeaveAt)})
		}
		at = turn.End
	}
	return turnCount
}

// drawSpeaker returns a present member other than excluded, or nil.
func drawSpeaker(random *rand.Rand, members []*Participant, at time.Duration, excluded *Participant) *Participant {
	candidates := slices.DeleteFunc(listPresent(members, at), func(member *Participant) bool { return member == excluded })
	if len(candidates) == 0 {
		return nil
	}
	return candidates[random.IntN(len(candidates))]
}

func findNextJoin(members []*Participant, after time.Duration) time.Duration {
	next := Forever
	for _, member := range members {
		if member.JoinAt > after {
			next = min(next, member.JoinAt)
		}
	}
	return next
}
