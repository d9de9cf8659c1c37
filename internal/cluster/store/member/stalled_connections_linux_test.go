package member

import (
	"net"
	"testing"
	"time"
)

func acceptConnection(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return server
}

func TestOnlyAStalledConnectionIsAborted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	idle, stalled, writeErrors := acceptConnection(t, listener), acceptConnection(t, listener), make(chan error, 1)
	go func() {
		var writeErr error
		for chunk := make([]byte, 1<<20); writeErr == nil; {
			_, writeErr = stalled.Write(chunk)
		}
		writeErrors <- writeErr
	}()
	for deadline := time.Now().Add(time.Minute); len(writeErrors) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the write to a peer that does not read still blocks, expected an error")
		}
		abortStalledConnections(listener.Addr().(*net.TCPAddr).Port, 200*time.Millisecond)
	}
	if _, err := idle.Write([]byte("x")); err != nil {
		t.Fatalf("the write to the idle connection has failed with %v, expected no error", err)
	}
}
