package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/platform/latency"
	"github.com/curvato/steadycall/internal/platform/nameserver"
)

const (
	// pollTimeout, and two round trips, is how long a silent member delays one poll.
	pollTimeout = 500 * time.Millisecond
	// stateRequestTimeout is longer, so that a request that is too late for its poll
	// still completes the connection and measures the round trip for the next.
	stateRequestTimeout = 3 * time.Second
)

// peerState is what a member tells the others. A member with neither WaitID nor MemberID is starting etcd.
type peerState struct {
	Address   string
	Endpoints []string
	Clock     recovery.HostClock

	// WaitID is set while etcd is stopped. It differs for each such period, and changes with IsUnwritable.
	WaitID       string
	IsUnwritable bool
	// HasUnreachablePeer means that the latest poll of this waiting member lacked a reply.
	HasUnreachablePeer bool
	// RecoveryError is why this member's attempt to recover the store has failed.
	RecoveryError string
	// disk can be large, and is served at diskPath.
	disk *recovery.Disk

	// MemberID is set while etcd runs.
	MemberID             uint64
	IsCaughtUp           bool
	IsLeader             bool
	DatabaseBytes        int64
	NeedsDefragmentation bool
	// AbsentAddresses are the members whose absence has timed out in this member's polls.
	AbsentAddresses []string
	// The rest is a leader's.
	Admission           admission
	MemberIDs           []uint64
	DefragmenterAddress string
}

// findState returns the zero peerState if the member at address has not answered.
func findState(states []peerState, address string) peerState {
	if index := slices.IndexFunc(states, func(state peerState) bool { return state.Address == address }); index >= 0 {
		return states[index]
	}
	return peerState{}
}

// admission tells the member that waits under WaitID to start as a learner.
type admission struct {
	WaitID              string
	MemberID, ClusterID uint64
	// InitialCluster is the etcd setting that lists the members.
	InitialCluster string
}

// peer is the path to another member.
type peer struct {
	hasPendingRequest atomic.Bool
	// isRefusing means that the latest request has failed because nothing listens.
	isRefusing atomic.Bool
	roundTrip  latency.RecentMinimum
}

// addRoundTrips returns timeout plus count round trips to the farthest member.
func (m *Member) addRoundTrips(timeout time.Duration, count int) time.Duration {
	var roundTrip time.Duration
	for _, other := range m.peers {
		roundTrip = max(roundTrip, other.roundTrip.GetMinimum())
	}
	return timeout + time.Duration(count)*roundTrip
}

func newStateClient(identity *pki.Identity) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return nameserver.Dial(ctx, &net.Dialer{Timeout: stateRequestTimeout}, address)
		},
		TLSClientConfig: identity.NewStoreTLSConfig(), TLSHandshakeTimeout: stateRequestTimeout,
	}}
}

func (m *Member) getState() peerState {
	m.mutex.Lock()
	state := m.state
	m.mutex.Unlock()
	state.Clock, state.IsLeader = recovery.ReadHostClock(), state.IsLeader && m.isDiskResponsive()
	return state
}

func (m *Member) serveState() (stop func(), err error) {
	listener, err := tls.Listen("tcp", offsetPort(m.config.ListenAddress, statePortOffset), m.config.Identity.NewTLSConfig())
	if err != nil {
		return nil, fmt.Errorf("store.listen: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(m.getState()) })
	routes.HandleFunc("GET /{waitID}"+diskPath, m.serveDisk)
	routes.HandleFunc("GET /{waitID}"+contentPath+"{name}", m.serveContent)
	server := &http.Server{
		Handler:           routes,
		ReadHeaderTimeout: stateRequestTimeout,
		ErrorLog:          slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

// pollStates returns the state of this member and of each other one that answers, and why the rest did not.
// Each state was read after the call began.
func (m *Member) pollStates(ctx context.Context) ([]peerState, error) {
	states := make([]peerState, len(m.config.Endpoints))
	problems := make([]error, len(states))
	var group sync.WaitGroup
	for index, address := range m.config.Endpoints {
		group.Go(func() { states[index], problems[index] = m.pollState(ctx, address) })
	}
	group.Wait()
	return slices.DeleteFunc(states, func(state peerState) bool { return state.Address == "" }), errors.Join(problems...)
}

func (m *Member) pollState(ctx context.Context, address string) (peerState, error) {
	if address == m.config.Address {
		return m.getState(), nil
	}
	if wasPending := m.peers[address].hasPendingRequest.Swap(true); !wasPending {
		var state peerState
		result := make(chan error, 1)
		go func() {
			err := m.fetchState(ctx, address, &state)
			m.peers[address].isRefusing.Store(errors.Is(err, syscall.ECONNREFUSED))
			m.peers[address].hasPendingRequest.Store(false)
			result <- err
		}()
		select {
		case err := <-result:
			if err != nil {
				return peerState{}, err
			}
			return state, nil
		case <-time.After(m.addRoundTrips(pollTimeout, 2)):
		}
	}
	return peerState{}, fmt.Errorf("member %s does not answer: %w", address, context.DeadlineExceeded)
}

func (m *Member) fetchState(ctx context.Context, address string, state *peerState) error {
	ctx, cancel := context.WithTimeout(ctx, stateRequestTimeout)
	defer cancel()
	var sendTime time.Time
	var connection net.Conn
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { sendTime, connection = time.Now(), info.Conn }}
	if err := m.fetchPath(httptrace.WithClientTrace(ctx, trace), address, "/", func(body io.Reader) error { return json.NewDecoder(body).Decode(state) }); err != nil {
		return err
	}
	m.peers[address].roundTrip.AddSample(time.Since(sendTime))
	if state.Address != address || !slices.Equal(state.Endpoints, m.config.Endpoints) {
		// The host name may have resolved to another member. Only a new connection resolves it again.
		_ = connection.Close()
		return fmt.Errorf("member %s has store.advertise %q and store.endpoints %q, expected store.endpoints %q",
			address, state.Address, state.Endpoints, m.config.Endpoints)
	}
	// A release that sends no Clock also admits a learner without a MemberID, on which etcd panics.
	if state.Clock.WallTime.IsZero() {
		return fmt.Errorf("member %s runs a release that cannot run beside this one; stop all members, and upgrade them together", address)
	}
	return nil
}

// fetchPath sends a request to the state port of the member at address.
func (m *Member) fetchPath(ctx context.Context, address, path string, decode func(body io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+offsetPort(address, statePortOffset)+path, nil)
	if err != nil {
		return err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := decode(response.Body); err != nil {
		return fmt.Errorf("member %s answered %s with status %s: %w", address, path, response.Status, err)
	}
	// The connection is reused only if the body has been read to its end.
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
