// Package role holds the wiring that the processes of all roles share.
package role

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/platform/gctuner"
	"github.com/curvato/steadycall/internal/platform/logbuffer"
	"github.com/curvato/steadycall/internal/transport/tcp"
	"github.com/curvato/steadycall/protocol"
)

// Timeouts of every HTTP server. They do not apply to a connection after its upgrade to WebSocket.
const (
	httpReadTimeout  = 10 * time.Second
	httpWriteTimeout = time.Minute
	httpIdleTimeout  = 2 * time.Minute
	// maxHeaderBytes yields a limit of 32 KiB, because net/http allows 4 KiB more.
	maxHeaderBytes = 28 << 10
)

// Process is the validated configuration and the secrets of one role.
type Process struct {
	Role     config.Role
	Config   *config.Config
	Logger   *slog.Logger
	Identity *pki.Identity
	Keyring  *protocol.Keyring
	// ReloadKeyring reads the keys again. By default it does not read the configuration file.
	ReloadKeyring func() (*protocol.Keyring, error)
	// PublicTLS is that of the role's listener for clients, or nil.
	PublicTLS *tls.Config
	// FlushLog writes the queued log lines before an exit.
	FlushLog func()

	// storeExpiry is that of the store client's certificate, which with an external etcd is one of its own.
	storeExpiry time.Time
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
	process := &Process{Role: role, Config: settings, Identity: identity, Keyring: keyring, ReloadKeyring: settings.Secrets.LoadKeyring}
	if _, process.storeExpiry, err = pki.LoadStoreClientTLSConfig(settings, role); err != nil {
		return nil, err
	}
	switch role {
	case config.RoleGateway:
		process.PublicTLS, err = pki.LoadPublicTLSConfig(settings.Gateway.TLSCertFile, settings.Gateway.TLSKeyFile)
	case config.RoleSFU:
		process.PublicTLS, err = pki.LoadPublicTLSConfig(settings.SFU.TLSCertFile, settings.SFU.TLSKeyFile)
	}
	if err != nil {
		return nil, fmt.Errorf("%s.tls_cert_file: %w", role, err)
	}
	gctuner.Tune(collectorSettings[role].percent, collectorSettings[role].minGrowthBytes)
	log := logbuffer.New(os.Stderr, settings.NewLogger)
	process.Logger, process.FlushLog = log.Logger, log.Flush
	return process, nil
}

// CheckPublicCertificate reports why clients would refuse the certificate of PublicTLS.
func (p *Process) CheckPublicCertificate() error {
	var host string
	if p.Role == config.RoleSFU {
		host, _, _ = net.SplitHostPort(p.Config.SFU.TLSAdvertise) // It is valid or empty.
	}
	if err := pki.CheckPublicCertificate(p.PublicTLS, host, time.Now()); err != nil {
		return fmt.Errorf("%s.tls_cert_file: %w", p.Role, err)
	}
	return nil
}

// ServeHTTP serves handler at address, the value of key, until the server is closed. tlsConfig and pacing may be nil.
func (p *Process) ServeHTTP(key, address string, tlsConfig *tls.Config, pacing *tcp.Pacing, handler http.Handler) (*http.Server, error) {
	listener, err := tcp.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	if pacing != nil {
		listener = tcp.PaceListener(listener, *pacing)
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
	return p.ServeHTTP(string(p.Role)+".monitoring_listen", address, nil, nil, monitoring.NewHandler(p.Role, func(ctx context.Context) (monitoring.Status, error) {
		status, err := source(ctx)
		status.Name, status.Role, status.Zone, status.CPUTime = p.Config.Node.Name, p.Role, p.Config.Node.Zone, readCPUTime()
		status.Region = p.Config.Node.Region
		status.ResidentBytes, status.CertificateExpiry = readResidentBytes(), p.Identity.GetExpiry()
		if p.PublicTLS != nil {
			status.PublicCertificateExpiry = p.PublicTLS.Certificates[0].Leaf.NotAfter
		}
		if p.storeExpiry.Before(status.CertificateExpiry) {
			status.CertificateExpiry = p.storeExpiry
		}
		return status, err
	}, p))
}

// VerifyAdminToken uses the keys that are configured now, since a rotation restarts only the gateways.
func (p *Process) VerifyAdminToken(token string, now time.Time) (string, *protocol.Error) {
	keyring, err := p.ReloadKeyring()
	if err != nil {
		p.Logger.Error("the token keys are unreadable", "error", err)
		return "", &protocol.Error{Code: protocol.ErrorInvalidToken, Message: "the process cannot read its token keys; its log has the cause"}
	}
	return keyring.VerifyAdminToken(token, now)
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
