package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
)

// The delays are measured from when the first unanswered heartbeat's reply is due. That
// follows a fault by half a round trip, and up to liveness.TickInterval more.
const (
	// InquiryDelay starts the witnesses and the client checks, so that their
	// round trips are over when SuspicionTimeout expires.
	InquiryDelay = liveness.TickInterval - tickTolerance
	// tickTolerance keeps the ordinary lateness of ticks, which the running clock omits, from costing a whole tick.
	tickTolerance = 10 * time.Millisecond
	// SuspicionTimeout is the larger part of the gap after a hang. A shorter one
	// would move rooms on the 200 ms pauses of a busy virtual machine.
	SuspicionTimeout = 200 * time.Millisecond
	// dampedTimeout applies after a needless takeover, and while the owner shows
	// overload. It stops a cascade under overload, and still keeps a gap under 1 s.
	dampedTimeout = 450 * time.Millisecond
	// Between the two, the timeout is stallFactor times the owner's longest recent stall.
	stallFactor = 3
	// It also exceeds the round trip by retransmissionMargin, because a lost segment or a full
	// congestion window delays a reply by one round trip.
	retransmissionMargin = 80 * time.Millisecond
	// unreachableClientsTimeout applies while no client could follow a takeover. It leaves the second standby its turn within GrantLifetime.
	unreachableClientsTimeout = 1500 * time.Millisecond
	// successionDelay is how long the second standby waits for the first to take over. It adds to the gap
	// when both the owner and the first have failed. With a shorter one, a busy first standby would cause two moves.
	successionDelay = 150 * time.Millisecond
	// A first standby announces its takeovers only after it has made all. The second allows promotionBatchTime for
	// each promotionBatchSize rooms that it backs for the same owner.
	promotionBatchSize, promotionBatchTime = 100, 25 * time.Millisecond
	// snapshotRoundTrips of TCP's slow start carry about 200 KB. With fewer, both standbys take
	// over a large room that follows a small one.
	snapshotRoundTrips = 4
	// inquiryInterval is the time between rounds of witness requests.
	inquiryInterval = liveness.WitnessTimeout + 60*time.Millisecond
	// EvidenceLifetime is how long a verdict or a client's response counts.
	EvidenceLifetime = time.Second
	// GrantLifetime is how long after its last contact with the owner a standby may take over.
	GrantLifetime = 3 * time.Second
	// silenceMargin lets the same client's packets reach the owner, and show in its
	// heartbeat reply, when it was the client's link that had failed.
	silenceMargin = 50 * time.Millisecond
	// minResponseCount is how many client responses a standby needs during the owner's media silence.
	// One can pass a lossy link by chance while the owner's do not. Each further one adds up to 20 ms.
	minResponseCount = 5
)

const (
	// StandbyTimeout is the silence after which a standby is replaced. It is well
	// above SuspicionTimeout, because a replacement costs every client an ICE restart.
	StandbyTimeout = 600 * time.Millisecond
	// ReplicationInterval is the longest time between two messages of an owner about one room.
	ReplicationInterval = time.Second
	// DepartureWindow is how long after a standby's last reply a client's silence can be due to its takeover.
	DepartureWindow = GrantLifetime + 1500*time.Millisecond
)

const (
	// MaxUnscheduledGateways is the number above which gateways take turns, so that one
	// heartbeat arrives every SlotInterval.
	MaxUnscheduledGateways = 2
	// SlotInterval is the length of a turn. A longer one saves heartbeats, and delays the
	// gateways' detection of a hang by as much.
	SlotInterval = 100 * time.Millisecond
	// MaxSlotPeriod keeps each gateway's heartbeats well within the timeout of its link.
	MaxSlotPeriod = 2 * time.Second
)

const (
	// MaxBackoffPeriod bounds the wait for TCP, which after a partition retransmits up to as long as that lasted.
	MaxBackoffPeriod = 2 * time.Second
	// maxBackoffGrantAge ends that wait where Replica.mustSkipBackoff applies. It leaves time to renew a proof within GrantLifetime.
	maxBackoffGrantAge = GrantLifetime - EvidenceLifetime
	// backoffMargin covers TCP's first timeout of 200 ms, which adds to that time, and the reply to the retransmission.
	backoffMargin = 300 * time.Millisecond
	// MaxProofDelay is the time after which a proof of majority may have waited for a partition to heal.
	MaxProofDelay = 100 * time.Millisecond
	// GatewayDelay is how late for its slot a gateway's heartbeat must be to suggest a partition.
	GatewayDelay = 300 * time.Millisecond
)
