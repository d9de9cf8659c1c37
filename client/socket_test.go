package client

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/udp"
)

// exchangeChecks sends up to 100 ICE checks, each after the node's packets for the previous one. The node always sends media and
// checks to the first port, but answers only every answerInterval-th check from it. It answers every check from another port.
func exchangeChecks(t *testing.T, answerInterval int) (portCount int, hasChangedPort bool) {
	runner, err := udp.NewRunner(0)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var codec ice.Codec
	var node *udp.Socket
	client := &mediaSocket{runner: runner, handlePortChange: func() { hasChangedPort = true; stop() }}
	request, media := ice.Request{LocalUsername: "local", RemoteUsername: "remote"}, []byte{0x80, 111, 11: 0}
	sendCheck := func() { client.SendDatagram(node.GetAddress(), codec.EncodeRequest(request)) }
	checkCounts, mediaCount := map[uint16]int{}, 0
	client.handleDatagram = func(_ netip.AddrPort, packet []byte) {
		if packet[0] != media[0] {
			return
		}
		if mediaCount++; mediaCount == 100 {
			stop()
			return
		}
		sendCheck()
	}
	if client.current, err = client.openPort(); err != nil {
		t.Fatal(err)
	}
	firstPort := client.current.GetAddress().Port()
	node, err = runner.Listen(udp.Config{Address: netip.MustParseAddrPort("127.0.0.1:0")}, func(source netip.AddrPort, _ []byte) {
		if checkCounts[source.Port()]++; source.Port() != firstPort || checkCounts[firstPort]%answerInterval == 0 {
			node.Send(source, codec.EncodeResponse(ice.TransactionID{}, source, ""))
		}
		if source.Port() == firstPort {
			node.Send(source, codec.EncodeRequest(request))
			node.Send(source, media)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	runner.Post(sendCheck)
	runner.Run(ctx)
	if !hasChangedPort && mediaCount < 100 {
		t.Fatalf("the exchange stopped after %d checks", mediaCount)
	}
	return len(checkCounts), hasChangedPort
}

func TestSocketLeavesAPortThatIsBlockedOnlyOutbound(t *testing.T) {
	if portCount, hasChangedPort := exchangeChecks(t, 1000); !hasChangedPort {
		t.Errorf("expected a change of port, actual none, with checks from %d ports", portCount)
	}
}

func TestSocketKeepsAPortWhoseChecksAreSometimesAnswered(t *testing.T) {
	if portCount, _ := exchangeChecks(t, 20); portCount != 1 {
		t.Errorf("expected checks from 1 port, actual %d", portCount)
	}
}

func TestSocketReceivesNothingOnItsPreviousPort(t *testing.T) {
	runner, err := udp.NewRunner(0)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var received string
	client := &mediaSocket{runner: runner, handleDatagram: func(_ netip.AddrPort, packet []byte) { received += string(packet); stop() }}
	if client.current, err = client.openPort(); err != nil {
		t.Fatal(err)
	}
	loopback := netip.MustParseAddr("127.0.0.1")
	previousAddress := netip.AddrPortFrom(loopback, client.current.GetAddress().Port())
	var node *udp.Socket
	node, err = runner.Listen(udp.Config{Address: netip.AddrPortFrom(loopback, 0)}, func(source netip.AddrPort, _ []byte) {
		node.Send(previousAddress, []byte("stale"))
		node.Send(source, []byte("current"))
	})
	if err != nil {
		t.Fatal(err)
	}
	runner.Post(func() {
		client.ChangePort()
		client.SendDatagram(node.GetAddress(), []byte("request"))
	})
	runner.Run(ctx)
	if received != "current" {
		t.Errorf("expected only the datagram to the new port, actual %q", received)
	}
}
