// Package member runs one member of the embedded etcd cluster.
//
// A process cannot tell whether its disk is stale, and a member that votes with
// a stale log can lose acknowledged writes. So a starting member never resumes
// its Raft identity. It waits, and publishes what its disk holds:
//
//   - If the others have a leader, the leader removes the old identity and admits
//     a learner with a new one, which starts empty and votes once it has caught up.
//   - If every member is waiting, one merges their data as package recovery plans it, starts
//     as a cluster of one and admits the others. A new cluster starts in the same way.
//   - One of two voters whose process has kept running does so without the members that are absent.
//   - A running member whose quorum is among the waiting stops and waits too.
//
// Clients are served only once a majority of the configured members vote.
package member

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

// The ports of a member, as offsets from that of its address.
const (
	raftPortOffset  = 1
	statePortOffset = 2
	// PortCount is the number of consecutive ports that a member uses.
	PortCount = config.StorePortCount
)

// pollInterval is the period at which members read each other's state. A rejoin takes about four.
const pollInterval = 100 * time.Millisecond

// Config configures a Member. Addresses are host:port of the client port.
type Config struct {
	// Endpoints lists the advertised address of every member, and Address is this member's.
	Endpoints     []string
	Address       string
	ListenAddress string
	DataDirectory string
	Identity      *pki.Identity
	Logger        *slog.Logger
	// QuotaBytes is the size of the database beyond which writes are refused; 0 means 8 GiB.
	QuotaBytes int64
}

// Status is a snapshot of a Member.
type Status struct {
	// IsReady means that the member votes and serves clients, and that its disk and its quorum answer.
	IsReady  bool
	IsLeader bool
	// MemberCount is the number of store.endpoints.
	MemberCount int
	// VoterCount is the number of voting members, as this member knows it.
	VoterCount    int
	AppliedIndex  uint64
	DatabaseBytes int64
	// WaitReason says why the member does not run etcd, if it is waiting.
	WaitReason string `json:",omitempty"`
}

// Member is one store process.
type Member struct {
	config Config
	disk   *disk
	client *http.Client
	// peers has the other members, by address.
	peers  map[string]*peer
	health health
	// tlsFiles are for etcd, which reads them in every handshake.
	tlsFiles pki.Files
	// exitedAddresses are the voters whose exit ended the quorum of the latest instance that lost it.
	exitedAddresses []string
	// isDiskCurrent means that this process has served clients, or has found the stop record of one that has.
	isDiskCurrent atomic.Bool
	// survivorProof is that of the latest instance, or nil. Another member's recovery ends it.
	survivorProof atomic.Pointer[survivorProof]

	mutex  sync.Mutex
	state  peerState
	status Status
}

// New returns a Member that is not yet running.
func New(config Config) *Member {
	config.Endpoints = slices.Sorted(slices.Values(config.Endpoints))
	config.QuotaBytes = cmp.Or(config.QuotaBytes, defaultQuotaBytes)
	peers := map[string]*peer{}
	for _, address := range config.Endpoints {
		peers[address] = &peer{}
	}
	delete(peers, config.Address)
	member := &Member{config: config, client: newStateClient(config.Identity), peers: peers}
	member.disk = &disk{directory: config.DataDirectory, logger: config.Logger, health: &member.health}
	return member
}

// GetStatus returns a snapshot. It is safe for concurrent use.
func (m *Member) GetStatus() Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := m.status
	status.MemberCount = len(m.config.Endpoints)
	status.IsLeader = status.IsLeader && m.isDiskResponsive()
	status.IsReady = status.IsReady && m.isDiskResponsive() && m.hasRecentRead()
	return status
}

func (m *Member) publishState(state peerState, status Status) {
	state.Address, state.Endpoints = m.config.Address, m.config.Endpoints
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.status = state, status
}

// Run runs the member until ctx ends.
func (m *Member) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go m.probeDisk(ctx)
	// The others may need this member's data, so it answers them even if it cannot write.
	if err := m.disk.runWrite(readinessTimeout, m.disk.acquireLock); err != nil && !isDiskUnwritable(err) {
		return err
	}
	defer m.disk.close()
	m.tlsFiles = m.config.Identity.Files
	for _, path := range []*string{&m.tlsFiles.CA, &m.tlsFiles.Certificate, &m.tlsFiles.Key} {
		snapshot, err := openFileSnapshot(*path)
		if err != nil {
			return fmt.Errorf("secrets.tls_directory: %w", err)
		}
		defer snapshot.Close()
		*path = snapshot.Name()
	}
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
	m.writeStopRecord()
	return nil
}

// runIdentity waits for a safe way to start etcd, and runs it until it has to stop.
func (m *Member) runIdentity(ctx context.Context) error {
	waiting := &waiter{member: m, disk: m.readDisk()}
	running, err := waiting.waitUntilStarted(ctx)
	if running == nil {
		return err
	}
	m.survivorProof.Store(nil)
	return running.runUntilStopped(ctx)
}

// offsetPort returns the validated host:port address with offset added to its port.
func offsetPort(address string, offset int) string {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+offset))
}
