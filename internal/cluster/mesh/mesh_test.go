package mesh

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// input is one call of the handler; envelope is nil for HandleDisconnect.
type input struct {
	address  string
	envelope *wire.Envelope
}

type testNode struct {
	t       *testing.T
	mesh    *Mesh
	address string
	inputs  chan input
}

func (n *testNode) HandleEnvelope(address string, envelope *wire.Envelope) {
	n.inputs <- input{address: address, envelope: envelope}
}

func (n *testNode) HandleDisconnect(address string) {
	n.inputs <- input{address: address}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newClusterTLS(t *testing.T) *tls.Config {
	t.Helper()
	secrets, err := pki.GenerateClusterSecrets(t.TempDir())
	requireNoError(t, err)
	identity, err := pki.LoadRoleIdentity(secrets.TLSDirectory, config.RoleSFU)
	requireNoError(t, err)
	return identity.NewTLSConfig()
}

func startNode(t *testing.T, tlsConfig *tls.Config, listenAddress string) *testNode {
	t.Helper()
	return startLoggingNode(t, tlsConfig, listenAddress, slog.New(slog.DiscardHandler))
}

func startLoggingNode(t *testing.T, tlsConfig *tls.Config, listenAddress string, logger *slog.Logger) *testNode {
	t.Helper()
	mesh, err := Listen(Config{Runner: eventloop.NewRunner(), ListenAddress: listenAddress, TLS: tlsConfig, Logger: logger, IsPaced: true})
	requireNoError(t, err)
	mesh.config.Address = mesh.listener.Addr().String()
	node := &testNode{t: t, mesh: mesh, address: mesh.config.Address, inputs: make(chan input, 1<<16)}
	mesh.Start(node)
	go mesh.config.Runner.Run(t.Context())
	t.Cleanup(func() { _ = mesh.Close() })
	return node
}

func (n *testNode) send(address string, envelope *wire.Envelope) {
	n.mesh.config.Runner.Post(func() { n.mesh.Send(address, envelope) })
}

func newNumberedEnvelope(number uint64) *wire.Envelope {
	return &wire.Envelope{Heartbeat: &wire.Heartbeat{LinkID: number}}
}

func (n *testNode) receive(expectedAddress string) *wire.Envelope {
	n.t.Helper()
	select {
	case received := <-n.inputs:
		if received.address != expectedAddress {
			n.t.Fatalf("input from %s, expected %s", received.address, expectedAddress)
		}
		return received.envelope
	case <-time.After(30 * time.Second):
		n.t.Fatalf("timeout: expected input from %s", expectedAddress)
		return nil
	}
}

func (n *testNode) expectNumber(address string, number uint64) {
	n.t.Helper()
	if envelope := n.receive(address); envelope == nil || envelope.Heartbeat.LinkID != number {
		n.t.Fatalf("expected message %d, actual %+v", number, envelope)
	}
}

func (n *testNode) expectDisconnect(address string) {
	n.t.Helper()
	if envelope := n.receive(address); envelope != nil {
		n.t.Fatalf("expected a disconnect, actual %+v", envelope)
	}
}

func TestSimultaneousDialsKeepOrderInBothDirections(t *testing.T) {
	const messageCount = 3 * maxPostedBytes / 32
	tlsConfig := newClusterTLS(t)
	first, second := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	for number := range uint64(messageCount) {
		first.send(second.address, newNumberedEnvelope(number))
		second.send(first.address, newNumberedEnvelope(number))
	}
	for number := range uint64(messageCount) {
		first.expectNumber(second.address, number)
		second.expectNumber(first.address, number)
	}
}

func TestSendRedialsAfterDisconnect(t *testing.T) {
	tlsConfig := newClusterTLS(t)
	first, second := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	first.send(second.address, newNumberedEnvelope(1))
	second.expectNumber(first.address, 1)
	requireNoError(t, second.mesh.Close())
	first.expectDisconnect(second.address)
	first.send(second.address, newNumberedEnvelope(2))
	first.expectDisconnect(second.address)

	restarted := startNode(t, tlsConfig, second.address)
	first.send(second.address, newNumberedEnvelope(3))
	restarted.expectNumber(first.address, 3)
	restarted.send(first.address, newNumberedEnvelope(4))
	first.expectNumber(second.address, 4)
}

func TestBothEndsVerifyTheCertificate(t *testing.T) {
	tlsConfig, foreignConfig := newClusterTLS(t), newClusterTLS(t)
	foreignConfig.RootCAs, foreignConfig.ClientCAs = tlsConfig.RootCAs, tlsConfig.ClientCAs
	node, foreign := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, foreignConfig, "127.0.0.1:0")
	foreign.send(node.address, newNumberedEnvelope(1))
	foreign.expectDisconnect(node.address)
	node.send(foreign.address, newNumberedEnvelope(2))
	node.expectDisconnect(foreign.address)
	if count := len(node.inputs) + len(foreign.inputs); count > 0 {
		t.Errorf("%d messages were delivered, expected none", count)
	}
}

func TestFullQueueDisconnects(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer silent.Close()
	node := startNode(t, newClusterTLS(t), "127.0.0.1:0")
	cause := make(chan error)
	node.mesh.config.Runner.Post(func() {
		for range maxQueuedEnvelopes + 1 {
			node.mesh.Send(silent.Addr().String(), &wire.Envelope{})
		}
		cause <- context.Cause(node.mesh.peers[silent.Addr().String()].sending.ctx)
	})
	if <-cause == nil {
		t.Error("the connection is open, expected it to be cancelled")
	}
	node.expectDisconnect(silent.Addr().String())
}

func TestOnlyUnusedConnectionsAreClosed(t *testing.T) {
	t.Parallel()
	tlsConfig := newClusterTLS(t)
	node, used, unused := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	// If both ends dial, each connection carries one direction only.
	exchangeMessages := func(number uint64) {
		node.send(used.address, newNumberedEnvelope(number))
		used.send(node.address, newNumberedEnvelope(number))
		used.expectNumber(node.address, number)
		node.expectNumber(used.address, number)
	}
	exchangeMessages(0)
	used.send(unused.address, newNumberedEnvelope(1))
	unused.expectNumber(used.address, 1)
	for range 4 {
		time.Sleep(idleTimeout / 5)
		exchangeMessages(2)
	}
	used.expectDisconnect(unused.address)
	unused.expectDisconnect(used.address)
	exchangeMessages(3)
}

func TestHeartbeatOvertakesABacklog(t *testing.T) {
	tlsConfig := newClusterTLS(t)
	sender, receiver := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	sender.send(receiver.address, newNumberedEnvelope(1))
	receiver.expectNumber(sender.address, 1)
	// The backlog is one pass of 20 s, unless isFinished shortens it.
	var isFinished atomic.Bool
	defer isFinished.Store(true)
	hasStarted := make(chan struct{})
	runner := receiver.mesh.config.Runner
	runner.Post(func() {
		runner.Post(func() { close(hasStarted) })
		for range 20_000 {
			runner.Post(func() {
				if !isFinished.Load() {
					time.Sleep(time.Millisecond)
				}
			})
		}
	})
	<-hasStarted
	sender.send(receiver.address, &wire.Envelope{Detach: &wire.Detach{AttachmentID: 2}})
	sender.send(receiver.address, newNumberedEnvelope(3))
	if envelope := receiver.receive(sender.address); envelope == nil || envelope.Heartbeat == nil {
		t.Fatalf("received %+v first, expected the heartbeat", envelope)
	}
	isFinished.Store(true)
	if envelope := receiver.receive(sender.address); envelope == nil || envelope.Detach == nil {
		t.Fatalf("received %+v second, expected the detachment", envelope)
	}
}

func TestInboundHandshakesArePaced(t *testing.T) {
	const pacedCount = 10
	tlsConfig := newClusterTLS(t)
	receiver := startNode(t, tlsConfig, "127.0.0.1:0")
	startTime := time.Now()
	for range handshakeBurst + pacedCount {
		startNode(t, tlsConfig, "127.0.0.1:0").send(receiver.address, newNumberedEnvelope(1))
	}
	for range handshakeBurst + pacedCount {
		if received := <-receiver.inputs; received.envelope == nil {
			t.Fatalf("%s was disconnected, expected its message", received.address)
		}
	}
	if elapsed := time.Since(startTime); elapsed < pacedCount*handshakeInterval {
		t.Errorf("the handshakes took %s, expected at least %s", elapsed, pacedCount*handshakeInterval)
	}
}
