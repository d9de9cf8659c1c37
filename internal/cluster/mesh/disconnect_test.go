package mesh

import (
	"io"
	"net"
	"testing"
)

func TestCloseAndResetAreReportedAsDisconnects(t *testing.T) {
	tlsConfig := newClusterTLS(t)
	first, second := startNode(t, tlsConfig, "127.0.0.1:0"), startNode(t, tlsConfig, "127.0.0.1:0")
	first.send(second.address, newNumberedEnvelope(1))
	second.expectNumber(first.address, 1)
	requireNoError(t, second.mesh.Close())
	if received := <-first.inputs; received != (input{address: second.address}) {
		t.Fatalf("the input after the close is %+v, expected a disconnect", received)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	first.send(listener.Addr().String(), newNumberedEnvelope(2))
	socket, err := listener.Accept()
	requireNoError(t, err)
	_, err = io.ReadFull(socket, make([]byte, 1))
	requireNoError(t, err)
	requireNoError(t, socket.(*net.TCPConn).SetLinger(0))
	requireNoError(t, socket.Close())
	if received := <-first.inputs; received != (input{address: listener.Addr().String()}) {
		t.Fatalf("the input after the reset is %+v, expected a disconnect", received)
	}
}
