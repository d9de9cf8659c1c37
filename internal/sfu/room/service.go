package room

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/outbox"
)

// Config is the environment of a node's rooms.
type Config struct {
	Loop *eventloop.Loop
	// GetRunningTime is a clock that stops while the process is stalled.
	GetRunningTime func() eventloop.RunningTime
	Gateways       *gatewaylink.Links
	// NewGrant returns this process's grant with epoch.
	NewGrant func(epoch profile.Epoch) roster.Grant

	Clock         *storeclock.Reader
	GetGeneration func() generation.Record
	// IsStoreFailing reports whether the latest transaction has failed.
	IsStoreFailing func() bool
	// IsStoreRecovering reports whether the generation after that of GetGeneration waits to open, or may do so
	// unnoticed because the process has been paused.
	IsStoreRecovering func() bool
	// IsRegionCutOff reports whether no node of region answers. GetPartitionAge returns the longest such silence, or 0.
	IsRegionCutOff  func(region string) bool
	GetPartitionAge func() time.Duration
	// SettleOutage calls CreditOutage on every room, if the store has had an outage since the previous call.
	SettleOutage func()

	// TrackRetirement follows the process with grant from now on, and reports whether it is known to be retired.
	TrackRetirement func(grant roster.Grant) bool
	SendDismissal   func(dismissal *wire.Dismissal)

	// Node describes this node in the records of calls, and History takes those that end.
	Node    calls.Node
	History *calls.History

	DataRates datalog.Rates
	DataKeys  *datakey.Keyring
	GetMirror func(room string) *datalog.Mirror
	// PostEvent is outbox.Config.PostEvent.
	PostEvent func(event outbox.Event, done func(isRetryable bool, err error))
}

// Service is what a node's rooms share: the pacing of resumes and replays, and the budget for data messages.
type Service struct {
	config                          Config
	startTime                       eventloop.Time
	resumeQueue                     resumeQueue
	replays                         *replayQueue
	data                            *nodeData
	snapshotCount, restrictionCount uint64
	undatedTokenCount               uint64
	eventCounters                   outbox.Counters
}

// NewService returns a Service without rooms.
func NewService(config Config) *Service {
	return &Service{
		config: config, startTime: config.Loop.Now(),
		replays: newReplayQueue(config.Loop), data: newNodeData(config.Loop, config.DataRates),
	}
}

// GetEventCounters returns the sums over all rooms so far.
func (s *Service) GetEventCounters() outbox.Counters { return s.eventCounters }

// GetUndatedTokenCount returns how many joins a loss of the store has refused because their tokens have no issue time.
func (s *Service) GetUndatedTokenCount() uint64 { return s.undatedTokenCount }

// SetDataShare takes the node's part of the cluster's budget.
func (s *Service) SetDataShare(share wire.DataShare) { s.data.getBudget().SetShare(share) }

// GetDataDemand returns what the node asks of that budget.
func (s *Service) GetDataDemand() wire.DataDemand { return s.data.getDemand() }

func (s *Service) getAttachment(address string, id uint64) *attachment {
	found, _ := s.config.Gateways.GetClient(address, id).(*attachment)
	return found
}

// HandleRequest takes a client's message from the gateway at address.
func (s *Service) HandleRequest(address string, request *wire.Request) {
	if a := s.getAttachment(address, request.AttachmentID); a != nil {
		a.handleRequest(request)
	}
}

// HandleReplacement continues a join that the gateway at address has allowed to replace a member.
func (s *Service) HandleReplacement(address string, replacement *wire.Replacement) {
	if a := s.getAttachment(address, replacement.AttachmentID); a != nil {
		a.replacedID = replacement.MemberID
		a.room.handleAttach(a)
	}
}

// HandleDetach takes the end of the connection with attachmentID at the gateway at address.
func (s *Service) HandleDetach(address string, attachmentID uint64) {
	if a := s.getAttachment(address, attachmentID); a != nil {
		if a.member != nil {
			a.member.setConnectionClosed(true)
		}
		a.Close()
	}
}
