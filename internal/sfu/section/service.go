// Package section is the media side of the members of a room that one node forwards.
// It decides when a session starts or is replaced, and tells the clients who speaks and what a silence means.
//
// It sees the roster only as [Roster] and [Entry], and never changes who is a member. Its standbys are its own.
//
// Invariants:
//   - Session IDs rise within a section, and pass those of its earlier owners and its dropped standbys.
//   - A proof covers only times at which no standby can have taken the section over unnoticed.
//   - The sessions that a cut-off standby seems to have taken are reclaimed only after a write, or on its own report.
//   - A guess about a later owner only sends clients to other gateways. It answers no request.
package section

import (
	"math/rand/v2"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/internal/sfu/session"
)

// Config is the environment of a node's sections.
type Config struct {
	Loop *eventloop.Loop
	// Random, Candidates and Fingerprint are as in session.Config.
	Random      *rand.Rand
	Candidates  []mediaplane.Candidate
	Fingerprint string

	Workers  *scheduler.Pool
	Restarts *scheduler.RestartQueue[*session.Session]
	// RecordStart is called for each new session, and HandleBacklog whenever a first session has to wait.
	RecordStart, HandleBacklog func()

	Monitor   *liveness.Monitor
	Cluster   *detector.Cluster
	MediaPath *detector.MediaPath
	// GetSuspicionTime returns since when the node has seen the signs of a partition, or 0.
	GetSuspicionTime func() eventloop.RunningTime
	// GetDrainTime returns when the node's drain started, or 0.
	GetDrainTime func() eventloop.Time

	// Store answers also while a generation waits.
	Store store.Store
	// IsStoreFailing reports whether the latest transaction has failed.
	IsStoreFailing func() bool
}

// Service is what a node's sections share.
type Service struct {
	Config
	starts *scheduler.StartQueue[*Member]
	// inputTime is that of the latest message from any process, and gatewayInputTime that of the latest from a gateway.
	inputTime, gatewayInputTime eventloop.Time
	rejoinCount                 uint64
	// unproven holds the candidates for the next round of header reads.
	unproven []*Section
}

// NewService returns a Service without sections.
func NewService(config Config) *Service {
	return &Service{Config: config, starts: scheduler.NewStartQueue(config.Workers, scheduler.StartHandlers[*Member]{
		NeedsSession: (*Member).needsFirstSession, StartSession: (*Member).startSession, HandleBacklog: config.HandleBacklog,
	})}
}

// RecordInput notes a message from another process.
func (s *Service) RecordInput(isFromGateway bool) {
	if s.inputTime = s.Loop.Now(); isFromGateway {
		s.gatewayInputTime = s.inputTime
	}
}

// GetRejoinCount returns the number of sessions that were replaced by new ones.
func (s *Service) GetRejoinCount() uint64 { return s.rejoinCount }

// mayHaveLostClients reports whether the absence of a client's packets could be this node's own fault.
func (s *Service) mayHaveLostClients() bool {
	return s.MediaPath.IsInboundSilent() || s.Cluster.HasNoInput()
}
