// Package role holds the wiring that the processes of all roles share.
package role

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/curvato/steadycall/internal/config"
	"github.com/curvato/steadycall/internal/gctuner"
	"github.com/curvato/steadycall/internal/monitoring"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/transport/tcp"
	"github.com/curvato/steadycall/protocol"
)

// Timeouts of every HTTP server. They do not apply to a connection after its upgrade to WebSocket.
const (
	httpReadTimeout  = 10 * time.Second
	httpWriteTimeout = time.Minute
	httpIdleTimeout  = 2 * time.Minute
	maxHeaderBytes   = 32 << 10
)

// Process is the validated configuration and the secrets of one role.
type Process struct {
	Role     config.Role
	Config   *config.Config
	Logger   *slog.Logger
	Identity *pki.Identity
	Keyring  *protocol.Keyring
}

// LoadProcess validates settings for role and reads the secrets.
func LoadProcess(role config.Role, settings *config.Config) (*Process, error) {
	if err := settings.Validate(role); err != nil {
		return nil, err
	}
	identity, err := pki.LoadRoleIdentity(settings.Secrets.TLSDirectory, role)
	if err != nil {
		return nil, err
	}
	keyring, err := settings.Secrets.LoadKeyring()
	if err != nil {
		return nil, err
	}
	gctuner.Tune(collectorSettings[role].percent, collectorSettings[role].minGrowthBytes)
	return &Process{Role: role, Config: settings, Logger: settings.NewLogger(os.Stderr), Identity: identity, Keyring: keyring}, nil
}

// ServeHTTP serves handler at address, the value of key, until the server is closed. tlsConfig may be nil.
func (p *Process) ServeHTTP(key, address string, tlsConfig *tls.Config, handler http.Handler) (*http.Server, error) {
	listener, err := tcp.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server := &http.Server{
		ConnContext:    tcp.AttachConn,
		Handler:        handler,
		ReadTimeout:    httpReadTimeout,
		WriteTimeout:   httpWriteTimeout,
		IdleTimeout:    httpIdleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(p.Logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = server.Serve(listener) }() // Serve retries temporary errors, and ends with Close.
	return server, nil
}

// ServeMonitoring serves the monitoring port. source supplies the role's part of the status.
func (p *Process) ServeMonitoring(address string, source monitoring.Source) (*http.Server, error) {
	return p.ServeHTTP(string(p.Role)+".monitoring_listen", address, nil, monitoring.NewHandler(p.Role, func(ctx context.Context) (monitoring.Status, error) {
		status, err := source(ctx)
		status.Name, status.Role, status.Zone, status.CPUTime = p.Config.Node.Name, p.Role, p.Config.Node.Zone, readCPUTime()
		status.ResidentBytes, status.CertificateExpiry = readResidentBytes(), p.Identity.GetExpiry()
		return status, err
	}, p.Keyring))
}

func readResidentBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // On failure it is the zero value.
	return int64(stat.ResidentMemory())
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
