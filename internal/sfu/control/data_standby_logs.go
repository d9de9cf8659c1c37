package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// If the previous owner's log is unavailable, an inheritance asks the standbys of the header that the claim has replaced.
// As at a takeover, such a log has every echoed message if it has reached the header's FencedSerial.

// listOtherStandbys returns the standbys of header, except the one with epoch.
func listOtherStandbys(header roster.Header, epoch profile.Epoch) []roster.Grant {
	return slices.DeleteFunc(header.ListHolders(), func(grant roster.Grant) bool { return grant == header.Owner || grant.Epoch == epoch })
}

func (s *inheritance) addStandbys(grants []roster.Grant) {
	for _, grant := range grants {
		if grant.Address != "" && !slices.Contains(s.standbys, grant) {
			s.standbys = append(s.standbys, grant)
		}
	}
}

// storeEarlierHolders follows the claim. It lets the next owner continue the inheritance if this one fails.
func (r *room) storeEarlierHolders() {
	state, isListed := r.data.inheritance, len(r.writer.GetHeader().EarlierHolders) > 0
	switch hasDelivered := r.data.deliveredIndex != state.startIndex; {
	case hasDelivered && isListed:
		// Their logs lack this node's deliveries.
		r.writer.StageEarlierHolders(nil)
	case !hasDelivered && !state.hasNoReplica && r.isLackingHistory():
		r.writer.StageEarlierHolders(append([]roster.Grant{state.source}, state.standbys...))
		isListed = true
	}
	if isListed {
		r.fenceOutsiders()
	}
}

// getHolder returns the grant whose log is being requested.
func (s *inheritance) getHolder() roster.Grant {
	if s.isAskingStandby {
		return s.standbys[0]
	}
	return s.source
}

// selectNextStandby makes the next standby the holder, and reports whether there is one. now is on the monitor's running clock.
func (s *inheritance) selectNextStandby(now eventloop.Time) bool {
	remaining := s.standbys
	if s.isAskingStandby {
		remaining = remaining[1:]
	}
	if len(remaining) == 0 {
		return false
	}
	s.standbys, s.isAskingStandby = remaining, true
	s.entries, s.hasEnded, s.requestTime, s.progressTime = nil, false, 0, now
	return true
}

// requestStandbyVerdicts keeps the gateways' verdicts on the standbys current, so that a failed one adds no delay at its turn.
func (r *room) requestStandbyVerdicts() {
	if state := r.data.inheritance; r.isLackingHistory() {
		for _, link := range r.node.gateways.ListValues() {
			for _, standby := range state.standbys {
				link.getVerdict(standby.Address, state.takeoverTime)
			}
		}
	}
}
