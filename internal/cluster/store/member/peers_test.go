package member

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestPollResolvesAHostNameAgainAfterItReachedAnotherMember(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	poller, expected, other := members[0], members[1], members[2]
	for _, member := range members[1:] {
		member.state = peerState{Address: member.config.Address, Endpoints: member.config.Endpoints}
		stop, err := member.serveState()
		requireNoError(t, err)
		t.Cleanup(stop)
	}
	var resolved atomic.Pointer[Member]
	poller.client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, offsetPort(resolved.Load().config.Address, statePortOffset))
	}
	fetchState := func() error { return poller.fetchState(t.Context(), expected.config.Address, &peerState{}) }

	resolved.Store(other)
	waitUntil(t, "an error that names the other member's store.advertise", func() bool {
		err := fetchState()
		return err != nil && strings.Contains(err.Error(), "store.advertise")
	})
	resolved.Store(expected)
	waitUntil(t, "the state of the member that the name now resolves to", func() bool { return fetchState() == nil })
}

func TestPollRefusesAMemberOfAnIncompatibleRelease(t *testing.T) {
	t.Parallel()
	members := newThreeMembers(t)
	poller, config := members[0], members[1].config
	listener, err := tls.Listen("tcp", offsetPort(config.ListenAddress, statePortOffset), config.Identity.NewTLSConfig())
	requireNoError(t, err)
	server := &http.Server{ReadHeaderTimeout: stateRequestTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(map[string]any{
			"Address": config.Address, "Endpoints": config.Endpoints, "IsLeader": true,
			"Admission": map[string]any{"WaitID": "1", "InitialCluster": "members"},
		})
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })

	waitUntil(t, "an error that names the upgrade procedure", func() bool {
		state, err := poller.pollState(t.Context(), config.Address)
		if state.Admission.WaitID != "" {
			t.Fatalf("pollState returned %+v, expected no admission without a MemberID", state.Admission)
		}
		return err != nil && strings.Contains(err.Error(), "upgrade them together")
	})
}
