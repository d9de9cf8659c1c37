package stream

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/transport/ice"
)

func TestSilentConnectionIsClosedInPlaceOfAMember(t *testing.T) {
	var setLimit sync.Once
	member := dialServer(t, netip.AddrPort{}, func(server *Server, source ice.Endpoint, packet []byte) {
		server.mutex.Lock()
		setLimit.Do(func() { server.unauthenticated.Limit = 1 })
		server.mutex.Unlock()
		echoPacket(server, source, packet)
	})
	dial := func() net.Conn {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", member.RemoteAddr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(testTimeout))
		return conn
	}
	checkEcho := func(conn net.Conn) {
		t.Helper()
		_, _ = conn.Write([]byte("\x00\x01x"))
		if _, err := io.ReadFull(conn, make([]byte, 3)); err != nil {
			t.Fatalf("expected an echo, actual %v", err)
		}
	}
	checkEcho(member)
	readErrors := make(chan error, 2)
	for _, silent := range []net.Conn{dial(), dial()} {
		go func() {
			_, err := silent.Read(make([]byte, 1))
			readErrors <- err
		}()
	}
	if err := <-readErrors; !errors.Is(err, io.EOF) {
		t.Fatalf("expected EOF on one silent connection, actual %v", err)
	}
	checkEcho(dial())
	checkEcho(member)
}
