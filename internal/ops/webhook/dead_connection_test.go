package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/sfu/outbox"
)

// pipeListener accepts the connections that are sent to it.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 443} }

// lossyConnection discards every write while isDead.
type lossyConnection struct {
	net.Conn
	isDead atomic.Bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.isDead.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{connections: make(chan net.Conn)}
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.ProtoMajor != 2 {
				t.Errorf("the request uses %s, expected HTTP/2", request.Proto)
			}
		})
		application := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{Handler: handler, ReadHeaderTimeout: requestTimeout}}
		application.StartTLS()
		defer application.Close()
		sender := NewSender(application.URL, secret)
		transport := sender.client.Transport.(*http.Transport)
		defer transport.CloseIdleConnections()
		var latest atomic.Pointer[lossyConnection]
		transport.TLSClientConfig, transport.ForceAttemptHTTP2 = application.Client().Transport.(*http.Transport).TLSClientConfig, true
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			listener.connections <- serverEnd
			latest.Store(&lossyConnection{Conn: clientEnd})
			return latest.Load(), nil
		}
		_, err := sender.PostEvent(outbox.Event{})
		if err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		latest.Load().isDead.Store(true)
		const maxAttemptCount = 4
		for range maxAttemptCount {
			if _, err = sender.PostEvent(outbox.Event{}); err == nil {
				return
			}
		}
		t.Fatalf("attempt %d has failed with %v, expected a new connection", maxAttemptCount, err)
	})
}

func TestConnectionToAHungReceiverIsClosed(t *testing.T) {
	for _, url := range []string{"http://127.0.0.1", "https://127.0.0.1"} {
		synctest.Test(t, func(t *testing.T) {
			sender := NewSender(url, secret)
			clientEnd, serverEnd := net.Pipe()
			defer serverEnd.Close()
			sender.client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }
			go func() { _, _ = sender.PostEvent(outbox.Event{}) }()
			_ = serverEnd.SetDeadline(time.Now().Add(requestTimeout + time.Second))
			if _, err := io.Copy(io.Discard, serverEnd); err != nil {
				t.Errorf("%s: the receiver's read ended with %v, expected a close at the request's timeout", url, err)
			}
		})
	}
}
