package member

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/platform/nameserver/nameservertest"
)

// The delay exceeds the timeout of every dial.
func init() { nameservertest.Install(func() time.Duration { return 3500 * time.Millisecond }) }

// replaceHost needs a name that no other dial uses, since Go's resolver cancels no lookup that several dials share.
func replaceHost(address, name string) string { return strings.Replace(address, "127.0.0.1", name, 1) }

func TestClientReachesTheStoreThroughALookupThatOutlastsItsDial(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	runUntilReady(t, member)
	client, err := etcdstore.Open(etcdstore.Config{
		Endpoints: []string{replaceHost(member.config.Address, "client.test.")}, TLS: member.config.Identity.NewStoreTLSConfig(),
		Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	defer client.Close()
	waitUntil(t, "the client to reach the store", client.IsConnected)
}

func TestPollReachesAMemberThroughALookupThatOutlastsItsRequest(t *testing.T) {
	t.Parallel()
	config := newSingleMember(t, 0).config
	otherConfig := config
	otherConfig.ListenAddress = reserveAddress(t)
	otherConfig.Address = replaceHost(otherConfig.ListenAddress, "poll.test.")
	config.Endpoints = append(config.Endpoints, otherConfig.Address)
	poller, other := New(config), New(otherConfig)
	other.state = peerState{Address: otherConfig.Address, Endpoints: poller.config.Endpoints}
	stop, err := other.serveState()
	requireNoError(t, err)
	defer stop()
	waitUntil(t, "the other member's state", func() bool {
		_, err := poller.pollState(t.Context(), otherConfig.Address)
		return err == nil
	})
}
