package tcp

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectPair(t *testing.T) (dialled, accepted *Conn) {
	listener, err := Listen("127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	dialled, err = Dial(t.Context(), listener.Addr().String())
	requireNoError(t, err)
	connection, err := listener.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = dialled.Close(), connection.Close() })
	return dialled, connection.(*Conn)
}

func TestBufferedWritesArriveInOrderAtALateReader(t *testing.T) {
	sender, receiver := connectPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.Read(expected)
	sender.EnableBacklog(len(expected))
	for chunk := range slices.Chunk(expected, 10_007) {
		_, err := sender.Write(chunk)
		requireNoError(t, err)
	}
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(receiver, actual)
	requireNoError(t, err)
	if !bytes.Equal(expected, actual) {
		t.Error("the received bytes differ from those written")
	}
}

func TestBufferedWriteFailsBeyondItsLimit(t *testing.T) {
	sender, _ := connectPair(t)
	sender.EnableBacklog(1 << 20)
	chunk := make([]byte, 1<<20)
	for range 100 {
		if _, err := sender.Write(chunk); err != nil {
			return
		}
	}
	t.Error("100 MiB were accepted for a peer that does not read, expected an error")
}

func TestReadReportsDeadlineAndClosure(t *testing.T) {
	sender, receiver := connectPair(t)
	buffer := make([]byte, 1)
	requireNoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	var networkError net.Error
	if _, err := receiver.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) || !errors.As(err, &networkError) || !networkError.Timeout() {
		t.Errorf("expected a timeout, actual %v", err)
	}
	requireNoError(t, errors.Join(receiver.SetReadDeadline(time.Time{}), sender.Close()))
	if _, err := receiver.Read(buffer); !errors.Is(err, io.EOF) {
		t.Errorf("expected EOF, actual %v", err)
	}
}
