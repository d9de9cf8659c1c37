package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/pki"
)

// pollTimeout is how long a silent member delays one poll.
const pollTimeout = 500 * time.Millisecond

// peerState is what a member tells the others. A member with neither WaitID nor MemberID is starting etcd.
type peerState struct {
	Address   string
	Endpoints []string

	// WaitID is set while etcd is stopped, and differs for each such period.
	WaitID           string
	Position         logPosition
	HasUnreadableLog bool

	// MemberID is set while etcd runs.
	MemberID   uint64
	IsCaughtUp bool
	IsLeader   bool
	Admission  admission
}

// admission tells the member that waits under WaitID to start as a learner.
type admission struct {
	WaitID         string
	InitialCluster string
}

// selectMostAdvanced returns the address of the member from whose log the cluster continues.
func selectMostAdvanced(states []peerState) (string, error) {
	best := slices.MaxFunc(states, func(left, right peerState) int {
		return cmp.Or(left.Position.compare(right.Position), cmp.Compare(right.Address, left.Address))
	})
	for _, state := range states {
		if state.HasUnreadableLog && best.Position == (logPosition{}) {
			return "", fmt.Errorf("the only log of the store, on member %s, is unreadable; repair it, or empty its store.data_directory to start with no data", state.Address)
		}
	}
	return best.Address, nil
}

func newStateClient(identity *pki.Identity) *http.Client {
	transport := &http.Transport{TLSClientConfig: identity.NewStoreTLSConfig(), TLSHandshakeTimeout: 4 * pollTimeout, MaxConnsPerHost: 2}
	transport.DialContext = (&net.Dialer{Timeout: 4 * pollTimeout}).DialContext
	return &http.Client{Transport: transport, Timeout: pollTimeout}
}

func (m *Member) getState() peerState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *Member) serveState() (stop func(), err error) {
	listener, err := tls.Listen("tcp", offsetPort(m.config.ListenAddress, statePortOffset), m.config.Identity.NewTLSConfig())
	if err != nil {
		return nil, fmt.Errorf("store.listen: %w", err)
	}
	server := &http.Server{
		Handler:           http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(m.getState()) }),
		ReadHeaderTimeout: 4 * pollTimeout,
		ErrorLog:          slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

// pollStates returns the state of this member and of each other one that answers, and why the rest did not.
func (m *Member) pollStates(ctx context.Context) ([]peerState, error) {
	states := make([]peerState, len(m.config.Endpoints))
	problems := make([]error, len(states))
	var group sync.WaitGroup
	for index, address := range m.config.Endpoints {
		group.Go(func() { states[index], problems[index] = m.fetchState(ctx, address) })
	}
	group.Wait()
	return slices.DeleteFunc(states, func(state peerState) bool { return state.Address == "" }), errors.Join(problems...)
}

func (m *Member) fetchState(ctx context.Context, address string) (peerState, error) {
	if address == m.config.Address {
		return m.getState(), nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+offsetPort(address, statePortOffset), nil)
	if err != nil {
		return peerState{}, err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return peerState{}, err
	}
	defer response.Body.Close()
	var state peerState
	if err := json.NewDecoder(response.Body).Decode(&state); err != nil {
		return peerState{}, fmt.Errorf("member %s: %w", address, err)
	}
	if state.Address != address || !slices.Equal(state.Endpoints, m.config.Endpoints) {
		return peerState{}, fmt.Errorf("member %s has store.advertise %q and store.endpoints %q, expected store.endpoints %q",
			address, state.Address, state.Endpoints, m.config.Endpoints)
	}
	return state, nil
}
