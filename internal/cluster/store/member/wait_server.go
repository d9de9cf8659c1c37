package member

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
)

// waitServerDelay exceeds the wait of an ordinary restart, in which the clients' handshakes would only delay the member.
const waitServerDelay = 2 * time.Second

// serveWait tells the clients that this member waits. stop frees the client port and closes every connection.
// A gRPC server would keep its connections open while any handshake is incomplete.
func (m *Member) serveWait() (stop func()) {
	tlsConfig := m.config.Identity.NewTLSConfig()
	tlsConfig.NextProtos = []string{"h2"}
	listener, err := tls.Listen("tcp", m.config.ListenAddress, tlsConfig)
	if err != nil {
		// serveClients reports the error.
		return func() {}
	}
	server := &http.Server{
		Handler:           etcdstore.NewWaitHandler(),
		ReadHeaderTimeout: stateRequestTimeout,
		ErrorLog:          slog.NewLogLogger(m.config.Logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(listener) }()
	return func() { _, _ = server.Close(), listener.Close() }
}
