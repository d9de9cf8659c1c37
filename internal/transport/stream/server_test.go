package stream

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/pion/turn/v5"

	"github.com/curvato/steadycall/internal/transport/ice"
)

const testTimeout = 10 * time.Second

var (
	testPeer     = netip.MustParseAddrPort("127.0.0.1:7890")
	neighborPeer = netip.MustParseAddrPort("127.0.0.1:7891")
)

// dialServer starts a server and connects to it. It serves TURN if turnPeer
// is valid, and otherwise ICE-TCP. handle receives the server's datagrams.
func dialServer(t *testing.T, turnPeer netip.AddrPort, handle func(*Server, ice.Endpoint, []byte)) net.Conn {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var server *Server
	server = NewServer(func(source ice.Endpoint, packet []byte) { handle(server, source, packet) })
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if turnPeer.IsValid() {
			server.ServeTURN(ctx, listener, turnPeer)
		} else {
			server.ServeTCP(ctx, listener)
		}
	})
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cancel(); group.Wait(); _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn
}

func echoPacket(server *Server, source ice.Endpoint, packet []byte) { server.Send(source, packet) }

func TestTCPEchoesFramesAndClosesAtOversizedOne(t *testing.T) {
	conn := dialServer(t, netip.AddrPort{}, echoPacket)
	expected := []byte("\x00\x05first\x00\x06second")
	_, _ = conn.Write(expected)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
	}
	_, _ = conn.Write([]byte("GE"))
	if _, err := conn.Read(actual); !errors.Is(err, io.EOF) {
		t.Errorf("expected EOF, actual %v", err)
	}
}

func TestSendNeverBlocksOnClientThatDoesNotRead(t *testing.T) {
	overflowed := make(chan struct{})
	conn := dialServer(t, netip.AddrPort{}, func(server *Server, source ice.Endpoint, _ []byte) {
		packet := make([]byte, 1200)
		for isQueued := true; isQueued; {
			isQueued = server.Send(source, packet)
		}
		close(overflowed)
	})
	_, _ = conn.Write([]byte("\x00\x01x"))
	select {
	case <-overflowed:
	case <-time.After(testTimeout):
		t.Fatal("Send never reported a full queue")
	}
}

// allocateRelay starts a node's TURN endpoint that echoes datagrams, and returns an allocation on it.
func allocateRelay(t *testing.T, peer netip.AddrPort) net.PacketConn {
	t.Helper()
	conn := dialServer(t, peer, echoPacket)
	client, err := turn.NewClient(&turn.ClientConfig{
		Conn: turn.NewSTUNConn(conn), TURNServerAddr: conn.RemoteAddr().String(),
		Username: TURNCredential, Password: TURNCredential, LoggerFactory: silentLoggers,
	})
	if err == nil {
		err = client.Listen()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	allocation, err := client.Allocate()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = allocation.Close() })
	return allocation
}

// Firefox keeps one allocation for each relayed address, so an equal one would hide a node from it.
func TestNodesOnOneHostReportDifferentRelayedAddresses(t *testing.T) {
	first := allocateRelay(t, testPeer).LocalAddr()
	second := allocateRelay(t, neighborPeer).LocalAddr()
	if parseAddress(first) == parseAddress(second) {
		t.Errorf("nodes %v and %v both report the relayed address %v", testPeer, neighborPeer, first)
	}
}

func TestTURNReachesOnlyTheNode(t *testing.T) {
	allocation := allocateRelay(t, testPeer)
	_ = allocation.SetReadDeadline(time.Now().Add(testTimeout))
	_, _ = allocation.WriteTo([]byte("for another peer"), net.UDPAddrFromAddrPort(neighborPeer))
	_, _ = allocation.WriteTo([]byte("for the node"), net.UDPAddrFromAddrPort(testPeer))
	buffer := make([]byte, 100)
	size, source, err := allocation.ReadFrom(buffer)
	if err != nil || string(buffer[:size]) != "for the node" || parseAddress(source) != testPeer {
		t.Errorf("expected the node's echo, actual %q from %v, error %v", buffer[:size], source, err)
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte("\x00\x05first\x00\x00\x00\x09short"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var consumed []byte
		readFrames(iotest.HalfReader(bytes.NewReader(input)), func(packet []byte) {
			consumed = append(binary.BigEndian.AppendUint16(consumed, uint16(len(packet))), packet...)
		})
		if !bytes.HasPrefix(input, consumed) {
			t.Errorf("frames %q are not a prefix of the input", consumed)
		}
	})
}
