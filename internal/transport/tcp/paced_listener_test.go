package tcp

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// pacedServer is a server whose work queue advances only when the test takes a callback from it.
type pacedServer struct {
	t            *testing.T
	listener     *pacedListener
	callbacks    chan func()
	refusalCount atomic.Int32
}

func startPacedServer(t *testing.T, maxOpenCount int) *pacedServer {
	source, err := Listen("127.0.0.1:0")
	requireNoError(t, err)
	server := &pacedServer{t: t, callbacks: make(chan func(), 2*maxUnconfirmedCount)}
	pacing := Pacing{MaxOpenCount: maxOpenCount, Post: func(callback func()) { server.callbacks <- callback }, HandleRefusal: func() { server.refusalCount.Add(1) }}
	server.listener = PaceListener(source, pacing).(*pacedListener)
	t.Cleanup(func() { _ = server.listener.Close() })
	return server
}

func (s *pacedServer) dialClient() net.Conn {
	client, err := net.Dial("tcp", s.listener.Addr().String())
	requireNoError(s.t, err)
	s.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (s *pacedServer) acceptClient(expected net.Conn) net.Conn {
	accepted, err := s.listener.Accept()
	requireNoError(s.t, err)
	s.t.Cleanup(func() { _ = accepted.Close() })
	if actual := accepted.RemoteAddr().String(); actual != expected.LocalAddr().String() {
		s.t.Errorf("the accepted client is %s, expected %s", actual, expected.LocalAddr())
	}
	return accepted
}

func (s *pacedServer) waitForOpenCount(expected int64) {
	for s.listener.openCount.Load() != expected {
		time.Sleep(time.Millisecond)
	}
}

func checkClosedByServer(t *testing.T, client net.Conn) {
	t.Helper()
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the client's read returned %v, expected EOF", err)
	}
}

func TestBusyServerTakesNoConnectionAndThenTheNewest(t *testing.T) {
	server := startPacedServer(t, 1000)
	for range maxUnconfirmedCount {
		server.acceptClient(server.dialClient())
	}
	server.dialClient()
	server.waitForOpenCount(maxUnconfirmedCount + 1)
	addresses := make(chan string)
	go func() {
		if accepted, err := server.listener.Accept(); err == nil {
			defer accepted.Close()
			addresses <- accepted.RemoteAddr().String()
		}
	}()
	time.Sleep(50 * time.Millisecond)
	newer := server.dialClient()
	server.waitForOpenCount(maxUnconfirmedCount + 2)
	(<-server.callbacks)()
	if actual := <-addresses; actual != newer.LocalAddr().String() {
		t.Errorf("the accepted client is %s, expected the newer one, %s", actual, newer.LocalAddr())
	}
}

func TestLongestWaitingConnectionIsClosedAtTheLimit(t *testing.T) {
	server := startPacedServer(t, 2)
	served := server.acceptClient(server.dialClient())
	older, newer := server.dialClient(), server.dialClient()
	checkClosedByServer(t, older)
	server.acceptClient(newer)
	checkClosedByServer(t, server.dialClient())

	requireNoError(t, served.Close())
	_ = served.Close() // It must not count twice.
	server.acceptClient(server.dialClient())
	checkClosedByServer(t, server.dialClient())
}

func TestConnectionThatHasWaitedTooLongIsRefused(t *testing.T) {
	server := startPacedServer(t, 1000)
	expired := server.dialClient()
	server.waitForOpenCount(1)
	server.listener.mutex.Lock()
	server.listener.waiting[0].acceptTime = time.Now().Add(-2 * maxWait)
	server.listener.mutex.Unlock()
	server.acceptClient(server.dialClient())
	checkClosedByServer(t, expired)
	if actual := server.refusalCount.Load(); actual != 1 {
		t.Errorf("%d refusals were reported, expected 1", actual)
	}
}

func TestCloseEndsTheWaitingConnectionsAndAccept(t *testing.T) {
	server := startPacedServer(t, 2)
	client := server.dialClient()
	server.waitForOpenCount(1)
	requireNoError(t, server.listener.Close())
	checkClosedByServer(t, client)
	if _, err := server.listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept returned %v, expected net.ErrClosed", err)
	}
}

// failingListener returns the elements of results from Accept.
type failingListener struct {
	net.Listener
	results chan error
}

func (l failingListener) Accept() (net.Conn, error) { return nil, <-l.results }

func TestFailureToAcceptIsReportedAsARefusal(t *testing.T) {
	source := failingListener{results: make(chan error)}
	var refusalCount atomic.Int32
	PaceListener(source, Pacing{HandleRefusal: func() { refusalCount.Add(1) }})
	source.results <- syscall.EMFILE
	source.results <- net.ErrClosed
	if actual := refusalCount.Load(); actual != 1 {
		t.Errorf("%d refusals were reported, expected 1", actual)
	}
}
