package session

import (
	"net/netip"
	"slices"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// GetStartTime returns when this node started or inherited the session.
func (s *Session) GetStartTime() eventloop.Time { return s.startTime }

// GetClientAddress returns the address in the latest change of the path's state.
func (s *Session) GetClientAddress() netip.Addr { return s.clientAddress }

// GetUnreachableTime returns since when the worker has reported the client as unreachable, or 0.
func (s *Session) GetUnreachableTime() eventloop.Time { return s.unreachableTime }

// GetWithheldReplica returns the replica that awaits PublishReplica, or nil.
func (s *Session) GetWithheldReplica() *mediaplane.Replica { return s.withheldReplica }

// IsPathAlive reports whether the client answers this node's checks.
func (s *Session) IsPathAlive() bool { return s.isPathAlive }

// IsNominated reports whether the client has ever acknowledged this node's nomination.
func (s *Session) IsNominated() bool { return s.isNominated }

// HasInput reports whether the client's media has reached this node.
func (s *Session) HasInput() bool { return s.hasInput }

// IsOffline reports whether the client has stopped sending.
func (s *Session) IsOffline() bool { return s.isOffline }

// IsInherited reports whether the session was taken over, and has had no ICE restart since.
func (s *Session) IsInherited() bool { return s.isInherited }

// WasOfflineAtTakeover reports whether the previous owner had reported the client as offline.
func (s *Session) WasOfflineAtTakeover() bool { return s.wasOfflineAtTakeover }

// HasPendingOffer reports whether an offer has been sent and not answered.
func (s *Session) HasPendingOffer() bool { return s.pendingOffer != nil }

// IsRestartQueued reports whether an ICE restart waits for its turn.
func (s *Session) IsRestartQueued() bool { return s.isQueued }

// IsListed reports whether the newest offer lists the standby with epoch.
func (s *Session) IsListed(epoch profile.Epoch) bool {
	return slices.Contains(s.state.StandbyEpochs, epoch)
}

// IsConnecting reports whether the client has answered the session's offer, and has never reached this node with it.
func (s *Session) IsConnecting() bool {
	return s.state.RemoteFingerprint != "" && s.state.Replica == nil && !s.isPathAlive && !s.isNominated
}

// IsHandshakeStalled reports whether the session's checks succeed, and its DTLS handshake, whose packets are larger,
// does not.
func (s *Session) IsHandshakeStalled() bool {
	return s.isNominated && s.state.Replica == nil &&
		s.config.Loop.Now().Sub(s.startTime) >= max(stalledHandshakeTime, stalledHandshakeFactor*s.nominationDelay)
}

// IsRestartCheckedOnlyByStandby reports whether a rejoining client has answered a standby's check of its ICE restart,
// and neither answers this node nor acknowledges its packets. Chromium does so when its UDP is blocked in one
// direction: it connects to the standbys over TCP, and only a new session makes it try the owner's TCP candidate.
func (s *Session) IsRestartCheckedOnlyByStandby() bool {
	return s.config.Loop.Now() < s.repeatEndTime && s.unreachableTime != 0 && !s.hasLostPathSinceRestart() &&
		s.checkedGeneration != s.state.ICE.Generation && s.isCheckedByStandby()
}

func (s *Session) isCheckedByStandby() bool {
	return slices.ContainsFunc(s.member.ListStandbys(), func(standby Standby) bool { return standby.HasChecked })
}
