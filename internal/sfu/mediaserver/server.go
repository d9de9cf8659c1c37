// Package mediaserver runs a node's media workers on real sockets: one UDP
// port, optional TCP and TLS listeners, and one event loop for each worker.
package mediaserver

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/stream"
	"github.com/curvato/steadycall/internal/transport/udp"
)

const (
	// tick is the least time between a worker's passes. A longer one saves
	// wake-ups and system calls, and adds half of itself to the mean delay.
	tick = 4 * time.Millisecond
	// DefaultBufferSize holds the keyframes of about 30 senders at once.
	DefaultBufferSize = 4 << 20
)

// Config configures a Server.
type Config struct {
	// UDPAddress is the listening address; port 0 picks a free port.
	UDPAddress netip.AddrPort
	// TCPListener, if not nil, accepts ICE-TCP. Run closes it.
	TCPListener net.Listener
	// TLSListener, if not nil, accepts TURN inside TLS. Run closes it.
	TLSListener net.Listener
	// TLSPeerAddress is the Address of the node's "tls" candidate.
	TLSPeerAddress netip.AddrPort
	// WorkerCount is the number of event loops; 0 means one for each core.
	WorkerCount int
	// BufferSize is each worker's socket buffer in bytes; 0 means DefaultBufferSize.
	BufferSize int
	Logger     *slog.Logger
	// Emit receives the workers' events on their goroutines, and must not block.
	Emit func(event mediaplane.Event)
}

// Server implements mediaplane.Workers. Its methods are safe for concurrent use.
type Server struct {
	config       Config
	certificate  *dtls.Certificate
	shards       []*shard
	shardIndexes []int
	routes       routeTable
	probes       pendingProbes
	streams      *stream.Server
}

// Listen binds the media port. The caller must call Run, which frees the Server.
func Listen(config Config) (*Server, error) {
	if config.WorkerCount <= 0 {
		config.WorkerCount = runtime.GOMAXPROCS(0)
	}
	if config.BufferSize <= 0 {
		config.BufferSize = DefaultBufferSize
	}
	certificate, err := dtls.NewCertificate()
	if err != nil {
		return nil, err
	}
	s := &Server{config: config, certificate: certificate, routes: newRouteTable()}
	s.streams = stream.NewServer(s.handleStreamPacket)
	for range config.WorkerCount {
		if err := s.addShard(); err != nil {
			cancelled, cancel := context.WithCancel(context.Background())
			cancel()
			s.Run(cancelled)
			return nil, fmt.Errorf("start media worker: %w", err)
		}
	}
	if granted, err := s.shards[0].socket.GetReceiveBufferSize(); err == nil && granted < config.BufferSize {
		config.Logger.Warn("UDP receive buffer is smaller than requested, so bursts of keyframes may be dropped; raise the sysctl",
			"requested_bytes", config.BufferSize, "granted_bytes", granted, "sysctl", getBufferSysctl())
	}
	return s, nil
}

func getBufferSysctl() string {
	if runtime.GOOS == "linux" {
		return "net.core.rmem_max"
	}
	return "kern.ipc.maxsockbuf"
}

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) {
	// The sockets must outlive the goroutine that steers them.
	shardContext, stopShards := context.WithCancel(context.WithoutCancel(ctx))
	var group sync.WaitGroup
	var runners []*udp.Runner
	for _, h := range s.shards {
		runners = append(runners, h.runner)
		defer h.worker.Close()
	}
	group.Go(func() { udp.RunGroup(shardContext, runners) })
	s.startStreams(ctx, &group)
	s.steerUntilDone(ctx)
	stopShards()
	group.Wait()
}

// GetFingerprint returns the DTLS fingerprint for the offers of new sessions.
func (s *Server) GetFingerprint() string { return s.certificate.GetFingerprint() }

// GetUDPAddress returns the bound address.
func (s *Server) GetUDPAddress() netip.AddrPort { return s.shards[0].socket.GetAddress() }

// GetCount returns the number of workers.
func (s *Server) GetCount() int { return len(s.shards) }

// ListEligible returns every worker.
func (s *Server) ListEligible(string) []int { return s.shardIndexes }

// Send queues a command for a worker. It never blocks.
func (s *Server) Send(workerIndex int, command mediaplane.Command) {
	s.shards[workerIndex].postCommand(command)
}

// GetLongestStall returns the longest time for which a worker has been in a pass without progress.
func (s *Server) GetLongestStall(now eventloop.Time) (longest time.Duration) {
	for _, h := range s.shards {
		longest = max(longest, h.runner.GetStall(now))
	}
	return longest
}
