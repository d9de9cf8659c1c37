package nameserver

import (
	"net"
	"testing"
	"time"
)

// testTimeout bounds the waits that are expected to end much sooner.
const testTimeout = 20 * time.Second

type fixture struct {
	*testing.T

	tracker tracker
	socket  net.PacketConn
}

func newFixture(t *testing.T) *fixture {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return &fixture{T: t, socket: socket}
}

// sendQuery starts an exchange as Go's resolver does.
func (f *fixture) sendQuery(timeout time.Duration) net.Conn {
	connection, err := f.tracker.dialServer(f.Context(), "udp", f.socket.LocalAddr().String())
	if _, isPacketConn := connection.(net.PacketConn); err != nil || !isPacketConn {
		f.Fatalf("the dial returns %T and %v, expected a net.PacketConn, without which the resolver uses the framing of TCP", connection, err)
	}
	_ = connection.SetDeadline(time.Now().Add(timeout))
	_, _ = connection.Write([]byte("query"))
	return connection
}

func (f *fixture) sendAnswer(connection net.Conn) {
	if _, err := f.socket.WriteTo([]byte("answer"), connection.LocalAddr()); err != nil {
		f.Fatal(err)
	}
}

func readAnswer(connection net.Conn) (isAnswered bool) {
	defer connection.Close()
	_, err := connection.Read(make([]byte, 512))
	return err == nil
}

// isSlowAnswerAwaited reports whether a query receives an answer that takes longer than silentTimeout.
func (f *fixture) isSlowAnswerAwaited() bool {
	connection := f.sendQuery(testTimeout)
	time.Sleep(2 * silentTimeout)
	f.sendAnswer(connection)
	return readAnswer(connection)
}

func TestNameserverThatHasTimedOutIsNotAwaitedAgain(t *testing.T) {
	f := newFixture(t)
	readAnswer(f.sendQuery(silentTimeout))
	startTime := time.Now()
	if readAnswer(f.sendQuery(testTimeout)); time.Since(startTime) >= testTimeout {
		t.Fatalf("the second query has taken %s, expected about %s", time.Since(startTime), silentTimeout)
	}
}

func TestLateAnswerRestoresTheTimeout(t *testing.T) {
	f := newFixture(t)
	readAnswer(f.sendQuery(silentTimeout))
	abandoned := f.sendQuery(testTimeout)
	readAnswer(abandoned)
	f.sendAnswer(abandoned)
	for deadline := time.Now().Add(testTimeout); !f.isSlowAnswerAwaited(); {
		if time.Now().After(deadline) {
			t.Fatalf("no query awaits a slow answer %s after the nameserver's return", testTimeout)
		}
	}
}

func TestOneLostQueryKeepsTheTimeout(t *testing.T) {
	f := newFixture(t)
	lost := f.sendQuery(silentTimeout)
	isFirstAnswered := f.isSlowAnswerAwaited()
	if readAnswer(lost); !isFirstAnswered || !f.isSlowAnswerAwaited() {
		t.Fatal("a slow answer is not awaited, although the nameserver has answered since the lost query")
	}
}
