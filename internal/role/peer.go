package role

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"

	"github.com/curvato/steadycall/internal/cluster/mesh"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/platform/csprng"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Peer is the control loop of a gateway or forwarding node, with its links to the store and to other peers.
type Peer struct {
	Runner *eventloop.Runner
	Mesh   *mesh.Mesh
	Store  *etcdstore.Client
	// Random is a CSPRNG for use on the loop.
	Random *rand.Rand

	stopLoop context.CancelFunc
}

// OpenStore returns role's client of store.endpoints, whose callbacks go to post.
func OpenStore(settings *config.Config, role config.Role, post func(callback func()), logger *slog.Logger) (*etcdstore.Client, error) {
	tlsConfig, _, err := pki.LoadStoreClientTLSConfig(settings, role)
	if err != nil {
		return nil, err
	}
	return etcdstore.Open(etcdstore.Config{Endpoints: settings.Store.Endpoints, TLS: tlsConfig, Post: post, Logger: logger})
}

// OpenPeer returns a Peer whose loop is not yet running.
func (p *Process) OpenPeer(listenAddress, advertisedAddress string) (*Peer, error) {
	// Peers trust the address that a process claims, so a second process with it would displace the first.
	errDuplicate := fmt.Errorf("%[1]s.cluster_advertise: another process of this cluster answers at %[2]s; give each its own node.ip, %[1]s.cluster_listen or %[1]s.cluster_advertise",
		p.Role, advertisedAddress)
	if mesh.IsAddressServed(advertisedAddress, p.Identity.NewTLSConfig()) {
		return nil, errDuplicate
	}
	runner := eventloop.NewRunner()
	network, err := mesh.Listen(mesh.Config{
		Runner: runner, ListenAddress: listenAddress, Address: advertisedAddress, TLS: p.Identity.NewTLSConfig(), Logger: p.Logger,
		IsPaced: p.Role == config.RoleSFU,
	})
	if err != nil {
		return nil, fmt.Errorf("%s.cluster_listen: %w", p.Role, err)
	}
	store, err := OpenStore(p.Config, p.Role, runner.Post, p.Logger)
	if err != nil {
		return nil, errors.Join(err, network.Close())
	}
	// The rightful process may start later. An orderly exit would retire its address, so this one exits as in a crash.
	go network.WatchOwnAddress(p.Identity.NewTLSConfig(), func() {
		p.Logger.Error("exiting", "error", errDuplicate)
		p.FlushLog()
		os.Exit(1)
	})
	return &Peer{Runner: runner, Mesh: network, Store: store, Random: csprng.New(), stopLoop: func() {}}, nil
}

// Start runs the loop until Close, with handler receiving the other peers' messages.
func (p *Peer) Start(handler wire.Handler) {
	var ctx context.Context
	ctx, p.stopLoop = context.WithCancel(context.Background())
	p.Mesh.Start(handler)
	go p.Runner.Run(ctx)
}

// Close stops the loop and closes the links.
func (p *Peer) Close() error {
	p.stopLoop()
	return errors.Join(p.Mesh.Close(), p.Store.Close())
}

// CallLoop runs start on the loop of runner, and waits for the value that it passes to done, at once or later.
func CallLoop[Value any](ctx context.Context, runner *eventloop.Runner, start func(done func(Value))) (Value, error) {
	result := make(chan Value, 1)
	runner.Post(func() { start(func(value Value) { result <- value }) })
	select {
	case value := <-result:
		return value, nil
	case <-ctx.Done():
		var zero Value
		return zero, fmt.Errorf("control loop has not answered: %w", ctx.Err())
	}
}
