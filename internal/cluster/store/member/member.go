// Package member runs one member of the embedded etcd cluster.
//
// A process cannot tell whether its disk is stale, and a member that votes with
// a stale log can lose acknowledged writes. So a starting member never resumes
// its Raft identity. It waits, and publishes the position of its log:
//
//   - If the others have a leader, the leader removes the old identity and admits
//     a learner with a new one, which starts empty and votes once it has caught up.
//   - If every member is waiting, the one with the most advanced log restarts as a
//     cluster of one and admits the others. A new cluster starts in the same way.
//   - A running member whose quorum is among the waiting stops and waits too.
//
// Clients are served only once a majority of the configured members vote.
package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/curvato/steadycall/internal/pki"
)

// The ports of a member, as offsets from that of its address.
const (
	raftPortOffset  = 1
	statePortOffset = 2
	// PortCount is the number of consecutive ports that a member uses.
	PortCount = 3
)

const (
	// pollInterval is the period at which members read each other's state. A rejoin takes about four.
	pollInterval = 100 * time.Millisecond
	// waitLogInterval spaces the log lines that say which members are awaited.
	waitLogInterval = 5 * time.Second
)

// Config configures a Member. Addresses are host:port of the client port.
type Config struct {
	// Endpoints lists the advertised address of every member, and Address is this member's.
	Endpoints     []string
	Address       string
	ListenAddress string
	DataDirectory string
	Identity      *pki.Identity
	Logger        *slog.Logger
}

// Status is a snapshot of a Member.
type Status struct {
	// IsReady means that the member votes, knows a leader and serves clients.
	IsReady  bool
	IsLeader bool
	// VoterCount is the number of voting members, as this member knows it.
	VoterCount    int
	AppliedIndex  uint64
	DatabaseBytes int64
}

// Member is one store process.
type Member struct {
	config Config
	disk   *disk
	client *http.Client

	mutex  sync.Mutex
	state  peerState
	status Status
}

// New returns a Member that is not yet running.
func New(config Config) *Member {
	config.Endpoints = slices.Sorted(slices.Values(config.Endpoints))
	return &Member{config: config, client: newStateClient(config.Identity)}
}

// GetStatus returns a snapshot. It is safe for concurrent use.
func (m *Member) GetStatus() Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.status
}

func (m *Member) publishState(state peerState, status Status) {
	state.Address, state.Endpoints = m.config.Address, m.config.Endpoints
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.status = state, status
}

// Run runs the member until ctx ends.
func (m *Member) Run(ctx context.Context) (err error) {
	if m.disk, err = openDisk(m.config.DataDirectory, m.config.Logger); err != nil {
		return err
	}
	defer m.disk.close()
	m.publishState(peerState{}, Status{})
	stopServing, err := m.serveState()
	if err != nil {
		return err
	}
	defer stopServing()
	for ctx.Err() == nil {
		if err := m.runIdentity(ctx); err != nil {
			return err
		}
	}
	return nil
}

// runIdentity waits for a safe way to start etcd, and runs it until it has to stop.
func (m *Member) runIdentity(ctx context.Context) error {
	best, hasUnreadableLog := m.disk.findBestLog()
	waiting := peerState{WaitID: rand.Text(), Position: best.position, HasUnreadableLog: hasUnreadableLog}
	m.publishState(waiting, Status{})
	initialCluster, err := m.waitForTurn(ctx, waiting.WaitID)
	if err != nil || ctx.Err() != nil {
		return err
	}
	m.publishState(peerState{}, Status{})
	var running *instance
	if initialCluster == "" {
		m.config.Logger.Info("every member is waiting; continuing from this member's log", "term", best.position.Term, "index", best.position.Index)
		running, err = m.startAlone(best)
	} else {
		m.config.Logger.Info("joining the store as a learner")
		if err := m.disk.removeGenerationsExcept(best.directory); err != nil {
			return err
		}
		running, err = m.startLearner(initialCluster)
		if err != nil && !errors.Is(err, syscall.EADDRINUSE) {
			m.config.Logger.Warn("cannot join the store; waiting for a new admission", "error", err)
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("start etcd: %w", err)
	}
	defer running.close()
	return running.supervise(ctx)
}

// waitForTurn returns the initial cluster of an admission, or "" if this member has to start alone or ctx has ended.
func (m *Member) waitForTurn(ctx context.Context, waitID string) (initialCluster string, err error) {
	var previousWaitIDs map[string]string
	logTime := time.Now().Add(waitLogInterval)
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		states, pollErr := m.pollStates(ctx)
		waitIDs := map[string]string{}
		for _, state := range states {
			if state.Admission.WaitID == waitID {
				return state.Admission.InitialCluster, nil
			}
			if state.WaitID != "" {
				waitIDs[state.Address] = state.WaitID
			}
		}
		// A poll is not atomic, but two equal ones prove an instant at which no member ran.
		if len(waitIDs) == len(m.config.Endpoints) && maps.Equal(waitIDs, previousWaitIDs) {
			if address, err := selectMostAdvanced(states); err != nil || address == m.config.Address {
				return "", err
			}
		}
		previousWaitIDs = waitIDs
		if time.Now().After(logTime) {
			m.config.Logger.Warn("waiting for a leader, or for every member of store.endpoints", "answering", len(states), "error", pollErr)
			logTime = time.Now().Add(waitLogInterval)
		}
	}
	return "", nil
}

// offsetPort returns the validated host:port address with offset added to its port.
func offsetPort(address string, offset int) string {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+offset))
}
