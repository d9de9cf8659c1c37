package sdk

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
)

// Chromium needs this long to apply a held offer, and drops the new SSRCs meanwhile.
const (
	minApplyDelay = 8 * time.Millisecond
	maxApplyDelay = 26 * time.Millisecond
)

func (s *session) handleAgentChange() {
	selected := s.agent.selected
	if selected == nil {
		return
	}
	if s.handshake == nil {
		s.startHandshake()
	}
	if s.standby.epoch != 0 && profile.Epoch(selected.nomination) == s.standby.epoch {
		s.promoteStandby(s.standby.epoch)
	}
	if selected.address != s.selectedAddress && s.client.session == s {
		s.selectedAddress = selected.address
		s.scheduleApply()
		s.client.emit(PathSelected{Address: selected.address})
	}
	s.updateProtection()
}

func (s *session) promoteStandby(epoch profile.Epoch) {
	if epoch == 0 || epoch != s.standby.epoch {
		return
	}
	s.owner, s.standby = s.standby, node{}
	s.scheduleApply()
	s.reportTakeover()
	s.updateProtection()
}

func (s *session) reportTakeover() {
	s.hasJoinedSinceTakeover = false
	s.client.recovery.handleTakeover()
	s.client.watchdog.handleTakeover()
	s.client.emit(TakenOver{Epoch: s.owner.epoch})
}

func (s *session) revokeStandby(epoch profile.Epoch) {
	if epoch == s.standby.epoch {
		s.standby = node{}
		s.scheduleApply()
		s.updateProtection()
	}
}

func (s *session) scheduleApply() {
	if !s.applyTimer.IsSet() {
		s.applyTimer.SetAfter(minApplyDelay + time.Duration(s.client.environment.Random.Int64N(int64(maxApplyDelay-minApplyDelay))))
	}
}

// applySelectedOffer follows the selected pair in both directions: after an
// outage of its own link, ICE can select the standby although it has not taken over.
func (s *session) applySelectedOffer() {
	if slices.Contains(s.standby.addresses, s.selectedAddress) {
		s.setEpoch(s.standby.epoch)
	} else {
		s.setEpoch(s.owner.epoch)
	}
}

func (s *session) setEpoch(epoch profile.Epoch) {
	if epoch != s.epoch && s.isConnected() {
		s.media.receiver.SetEpoch(epoch)
	}
	s.epoch = epoch
}

func (s *session) updateProtection() {
	var event ProtectionChanged
	for _, address := range s.standby.addresses {
		if p := s.agent.findPair(address); s.isConnected() && p != nil && p.isWritable(s.client.loop.Now()) {
			event = ProtectionChanged{IsProtected: true, StandbyAddress: address}
			break
		}
	}
	if event.IsProtected != s.isProtected && s.client.session == s {
		s.isProtected = event.IsProtected
		s.client.emit(event)
	}
}
