package mesh

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// busyNode answers every heartbeat off its loop.
type busyNode struct{ *testNode }

func (busyNode) AnswerHeartbeat(_ eventloop.Time, heartbeat *wire.Heartbeat) *wire.InterimReply {
	return &wire.InterimReply{SendTime: heartbeat.SendTime}
}

func TestBlockedLoopSendsInterimReplyAfterItsQueuedMessages(t *testing.T) {
	tlsConfig := newClusterTLS(t)
	sender := startNode(t, tlsConfig, "127.0.0.1:0")
	runner := eventloop.NewRunner()
	mesh, err := Listen(Config{Runner: runner, ListenAddress: "127.0.0.1:0", TLS: tlsConfig, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	defer func() { _ = mesh.Close() }()
	busy := &testNode{t: t, mesh: mesh, address: mesh.listener.Addr().String(), inputs: make(chan input, 16)}
	mesh.Start(busyNode{busy})
	go runner.Run(t.Context())
	send := func(envelope *wire.Envelope) {
		sender.mesh.config.Runner.Post(func() { sender.mesh.Send(busy.address, envelope) })
	}
	receive := func(node *testNode) *wire.Envelope {
		select {
		case received := <-node.inputs:
			return received.envelope
		case <-time.After(time.Minute):
			t.Fatal("no message within a minute")
			return nil
		}
	}
	send(&wire.Envelope{IsDirectoryRequest: true})
	receive(busy)

	isBlocked, unblock := make(chan bool), make(chan bool)
	defer close(unblock)
	runner.Post(func() {
		mesh.Send(sender.address, &wire.Envelope{Location: &wire.Location{Room: "room"}})
		close(isBlocked)
		<-unblock
	})
	<-isBlocked
	send(&wire.Envelope{Heartbeat: &wire.Heartbeat{SendTime: 7}})
	if first, second := receive(sender), receive(sender); first == nil || first.Location == nil ||
		second == nil || second.InterimReply == nil || second.InterimReply.SendTime != 7 {
		t.Errorf("expected the Location and then the InterimReply for SendTime 7, actual %+v and %+v", first, second)
	}
}
