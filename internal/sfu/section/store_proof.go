package section

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// earlyReadAge is the age from which a roster's proof is renewed along with one that is due. At about half of
// rosterReadInterval, all sections of a node come to share one round of reads.
const earlyReadAge = 125 * time.Millisecond

// requestStoreProof makes the section a candidate for the round of reads that follows the present tick.
func (s *Section) requestStoreProof() {
	service, state := s.service, &s.beaconProof
	if state.isReadingStore || s.getRosterProofAge() < earlyReadAge {
		return
	}
	state.isReadingStore = true
	if service.unproven = append(service.unproven, s); len(service.unproven) == 1 {
		service.Loop.RunAfter(0, service.proveRostersByStore)
	}
}

func (s *Section) getRosterProofAge() time.Duration {
	return s.loop.Now().Sub(s.beaconProof.rosterTerm.End)
}

// proveRostersByStore reads the candidates' headers if one of them is due. Another owner must rewrite a
// header before it can admit a member.
func (s *Service) proveRostersByStore() {
	candidates, requestTime := s.unproven, s.Loop.Now()
	s.unproven = nil
	if !slices.ContainsFunc(candidates, func(candidate *Section) bool { return candidate.getRosterProofAge() >= rosterReadInterval }) {
		for _, candidate := range candidates {
			candidate.beaconProof.isReadingStore = false
		}
		return
	}
	for page := range slices.Chunk(candidates, roster.MaxOwnerReadCount) {
		rooms := make([]string, len(page))
		for index, candidate := range page {
			rooms[index] = candidate.key.Name
		}
		roster.ReadOwnerEpochs(s.Store, rooms, func(epochs map[string]profile.Epoch) {
			for _, candidate := range page {
				candidate.beaconProof.isReadingStore = false
				if epoch, isRead := epochs[candidate.key.Name]; isRead && !candidate.isClosed {
					candidate.handleStoredEpoch(epoch, requestTime)
				}
			}
		})
	}
}

// handleStoredEpoch takes the epoch of the header's owner, from a read that started at requestTime.
func (s *Section) handleStoredEpoch(epoch profile.Epoch, requestTime eventloop.Time) {
	switch {
	case epoch <= s.key.Epoch:
		s.beaconProof.rosterTerm.Extend(requestTime, beacon.MaxProofGap)
		s.sendBeaconProof(func(*Member) {})
	case s.roster.GetWriter() != nil:
		// Unlike the read, a write detects a store that has lost data. Otherwise it is fenced, and the room yields.
		s.roster.GetWriter().StageHeader()
	}
}
