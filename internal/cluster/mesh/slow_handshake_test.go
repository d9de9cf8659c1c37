package mesh

import (
	"crypto/tls"
	"net"
	"testing"
	"time"
)

// An overloaded peer's kernel accepts the connection at once, and its process answers late.
func TestHandshakeThatOutlastsConnectTimeoutCompletes(t *testing.T) {
	t.Parallel()
	tlsConfig := newClusterTLS(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	node := startNode(t, tlsConfig, "127.0.0.1:0")
	node.send(listener.Addr().String(), newNumberedEnvelope(1))
	socket, err := listener.Accept()
	requireNoError(t, err)
	defer socket.Close()
	time.Sleep(connectTimeout + 200*time.Millisecond)
	if _, err := tls.Server(socket, tlsConfig).Read(make([]byte, 1)); err != nil {
		t.Errorf("expected the dialler's first frame, actual error %v", err)
	}
}
