package worker

import "time"

// switchTimeout bounds how long a new owner takes every RTP packet for a replay, since a client that cannot
// receive the nomination may still send here.
const switchTimeout = time.Second

// awaitSwitch refuses RTP until the nomination is acknowledged, unless the previous owner has exited and so accepts no
// packet after the takeover. The wait also refuses the live packets behind a late acknowledgement, often a keyframe.
func (s *session) awaitSwitch() {
	if !s.room.hasPreviousOwnerExited {
		s.switchDeadline = s.worker.config.Loop.Now().Add(switchTimeout)
	}
}

// pollSwitch reports whether the client has left the previous owner, which may accept its packets until then.
// Only the acknowledgement of the nomination shows that: media can be a copy of what that owner has received.
func (s *session) pollSwitch() (hasSwitched bool) {
	switch {
	case s.switchDeadline == 0:
	case s.worker.config.Loop.Now() >= s.switchDeadline || s.description.Replica == nil:
		s.switchDeadline = 0
	case s.agent.IsNominationAcknowledged():
		s.switchDeadline = 0
		s.participant.ExtendReplayRange(&s.description.Replica.Media)
	}
	return s.switchDeadline == 0
}
