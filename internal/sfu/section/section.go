package section

import (
	"iter"
	"log/slog"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

const (
	// serialBits is the width of the counter in session IDs. The
	// epoch above it makes them rise across owners without a write to the store.
	serialBits = 30
	// serialJump passes the serials that a superseded owner may still issue.
	serialJump = 1 << 20
	// nominationTimeout is how long after a takeover a client may have followed it without this node's knowledge.
	nominationTimeout = 2 * time.Second
)

// Roster is the room to which a Section belongs.
type Roster interface {
	// GetWriter returns nil until the claim has committed. A Section writes only the header, to prove its ownership.
	GetWriter() *roster.Writer
	Broadcast(message protocol.ServerMessage)
}

// Takeover describes how a Section came from its previous owner.
type Takeover struct {
	session.Takeover
	// PreviousOwner is the address of that node, unless the move was planned.
	PreviousOwner string
}

// Section is the media side of the members that one node forwards.
type Section struct {
	service       *Service
	loop          *eventloop.Loop
	logger        *slog.Logger
	key           mediaplane.RoomKey
	roster        Roster
	standbys      *replication.Group
	sessionConfig *session.Config
	members       sorted.Map[protocol.MemberID, *Member]
	lastSerial    uint64
	// takeover is zero unless the section has come from a replica.
	takeover Takeover

	speakers      speakerList
	claimProbe    claimProbe
	beaconProof   beaconProof
	clientScanner eventloop.Scanner[*Member]
	// sizeSuspects includes each member with a session for which hasSizeLimitSign holds.
	sizeSuspects [forwarder.DirectionCount]sorted.Map[protocol.MemberID, *Member]
	// sizeSuspicionTime is the start of the latest suspicion of a size limit that concerned the section.
	sizeSuspicionTime eventloop.Time
	// isSpanning means that other sections rely on its proofs.
	isSpanning bool
	// isReclaiming means that ReclaimClients awaits its write.
	isReclaiming, isClosed bool
}

// New returns a Section without members, whose worker has the room with key.
func New(service *Service, key mediaplane.RoomKey, logger *slog.Logger, room Roster, standbys *replication.Group) *Section {
	return &Section{
		service: service, loop: service.Loop, logger: logger, key: key, roster: room, standbys: standbys,
		lastSerial: uint64(key.Epoch) << serialBits,
		sessionConfig: &session.Config{
			Loop: service.Loop, Random: service.Random, Logger: logger, Room: key,
			Candidates: service.Candidates, Fingerprint: service.Fingerprint, SendCommand: service.Workers.SendCommand,
			RunAfterReplication: standbys.RunAfterReplication, QueueRestart: service.Restarts.Enqueue,
			IsClaimed: func() bool { return room.GetWriter() != nil },
		},
	}
}

// Inherit continues from a replica, whose owner had issued session IDs up to lastSerial. It precedes AddMember.
func (s *Section) Inherit(takeover Takeover, lastSerial uint64) {
	s.takeover, s.sessionConfig.Takeover = takeover, takeover.Takeover
	s.lastSerial = max(s.lastSerial, lastSerial+serialJump)
}

// GetLastSerial returns the latest session ID that the section has issued.
func (s *Section) GetLastSerial() uint64 { return s.lastSerial }

// HandleStandbyDrop revokes the standby with epoch at the clients.
func (s *Section) HandleStandbyDrop(epoch profile.Epoch) {
	s.roster.Broadcast(protocol.ServerMessage{Revoke: &protocol.Revoke{Epoch: uint32(epoch)}})
	// Pass any serial that the standby issued, in case it took over and died unnoticed.
	s.lastSerial = max(s.lastSerial, uint64(epoch)<<serialBits|1<<(serialBits-1))
}

// AddMember returns the media side of the member with id. It has no session.
func (s *Section) AddMember(id protocol.MemberID, entry Entry) *Member {
	m := &Member{entry: entry, section: s, state: entry.GetState()}
	m.negotiator = session.NewNegotiator(s.sessionConfig, sessionMember{m}, m.state)
	s.members.Put(id, m)
	return m
}

// GetMember returns nil for an unknown id.
func (s *Section) GetMember(id protocol.MemberID) *Member { return s.members.Get(id) }

// GetMemberCount returns the number of members.
func (s *Section) GetMemberCount() int { return s.members.GetCount() }

// IterateStates yields the replicated state of each member, in ID order.
func (s *Section) IterateStates() iter.Seq[*wire.MemberState] {
	return func(yield func(*wire.MemberState) bool) {
		for m := range s.members.IterateValues() {
			if !yield(m.state) {
				return
			}
		}
	}
}

// GetSessionMember returns the member whose present session has key, or nil.
func (s *Section) GetSessionMember(key mediaplane.SessionKey) *Member {
	if member := s.members.Get(key.MemberID); member != nil && member.getSession() != nil &&
		member.state.Session.ID == key.SessionID {
		return member
	}
	return nil
}

// AddStandbysToSessions queues the ICE restart of each session that lacks a standby.
func (s *Section) AddStandbysToSessions() {
	// A member that has left meanwhile has no session, and neither has one of a closed Section.
	eventloop.VisitInSteps(s.loop, s.members.ListValues(), (*Member).RunTick, nil)
}

// HandleStandbyPath takes the report of the standby with link on one client.
func (s *Section) HandleStandbyPath(link *replication.Link, path *wire.StandbyPath) {
	if m := s.GetSessionMember(path.Key); m != nil {
		link.HandlePath(path)
		m.getSession().ReleaseNominationIfChecked()
	}
}

// HandleStrayAudio takes a packet that a client has sent to a standby.
func (s *Section) HandleStrayAudio(audio mediaplane.StrayAudio) {
	audio.Key.Room = s.key
	s.service.Workers.SendCommand(audio)
	if m := s.GetSessionMember(audio.Key); m != nil {
		m.getSession().HandleStrayAudio()
	}
}

// ListFollowedSessions returns the sessions whose clients may have followed this node's takeover.
func (s *Section) ListFollowedSessions() (keys []mediaplane.SessionKey) {
	isRecent := s.loop.Now().Sub(s.takeover.Time) < nominationTimeout
	for _, m := range s.members.ListValues() {
		if m.getSession() != nil && (m.getSession().IsNominated() || isRecent) {
			keys = append(keys, session.NewKey(s.key, m.state))
		}
	}
	return keys
}

// ReplaceFollowedSessions takes the result of ListFollowedSessions at a standby that has lost its grant.
func (s *Section) ReplaceFollowedSessions(keys []mediaplane.SessionKey) {
	// A client never returns to a lower epoch within a session.
	for _, key := range keys {
		if m := s.GetSessionMember(key); m != nil {
			m.replaceSession("the client has followed a standby that has lost its grant")
		}
	}
}

// Close ends the signalling of every session. The worker keeps them until the caller closes its room.
func (s *Section) Close() {
	s.isClosed = true
	for m := range s.members.IterateValues() {
		m.negotiator.Stop()
	}
}
