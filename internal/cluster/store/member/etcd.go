package member

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/cluster/store/recovery"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

const (
	// A dead leader stops writes for one to two election timeouts. A shorter
	// one deposes a leader whose disk or network stalls briefly.
	heartbeatMillis = 50
	electionTimeout = 500 * time.Millisecond
	// An election takes two round trips, and candidates that start within one of each other split the vote.
	electionRoundTripCount = 3
	// readRoundTripCount is twice what a follower's linearizable read takes.
	readRoundTripCount = 4
	// historyRetention is how long overwritten values are kept, and so bounds the database
	// at the live keys plus two such periods of writes. A backup must read the rosters within it.
	historyRetention = 30 * time.Second
	// maxRequestBytes leaves room for store.MaxOperations large records.
	maxRequestBytes = 8 << 20
	// streamWorkerCount goroutines keep their grown stacks between requests. Further requests, and watches beyond it, get new ones.
	streamWorkerCount = 256
	// raftReadTimeout is that of etcd's own server. The largest request is a snapshot of the database.
	raftReadTimeout = 5 * time.Minute
)

var errListenAddress = errors.New("store.listen")

func getRaftURL(address string) url.URL {
	return url.URL{Scheme: "https", Host: offsetPort(address, raftPortOffset)}
}

func (m *Member) newEtcdConfig(directory string) (*embed.Config, error) {
	files, hostname := m.tlsFiles, pki.GetRoleHostname(config.RoleStore)
	etcdConfig := embed.NewConfig()
	etcdConfig.Name = m.config.Address
	etcdConfig.Dir = directory
	// serveRaft replaces etcd's server, which has no hook for compression.
	etcdConfig.ListenPeerUrls = nil
	etcdConfig.AdvertisePeerUrls = []url.URL{getRaftURL(m.config.Address)}
	etcdConfig.InitialCluster = etcdConfig.InitialClusterFromName(etcdConfig.Name)
	// serveClients opens the client port, once that is safe.
	etcdConfig.ListenClientUrls = nil
	etcdConfig.AdvertiseClientUrls = []url.URL{{Scheme: "https", Host: m.config.Address}}
	etcdConfig.PeerTLSInfo = transport.TLSInfo{
		CertFile: files.Certificate, KeyFile: files.Key, TrustedCAFile: files.CA,
		ClientCertAuth: true, SkipClientSANVerify: true, ServerName: hostname, AllowedHostnames: []string{hostname},
		MinVersion: tls.VersionTLS13,
	}
	// etcd loads the files after it has opened the Raft listener, and leaks that on an error.
	if _, err := etcdConfig.PeerTLSInfo.ServerConfig(); err != nil {
		return nil, fmt.Errorf("secrets.tls_directory: %w", err)
	}
	etcdConfig.TlsMinVersion = "TLS1.3"
	etcdConfig.TickMs, etcdConfig.ElectionMs = heartbeatMillis, uint(m.addRoundTrips(electionTimeout, electionRoundTripCount).Milliseconds())
	// The strict check refuses every change for 5 s after a member has connected. The leader removes only stopped and absent identities.
	etcdConfig.StrictReconfigCheck = false
	etcdConfig.MaxLearners = len(m.config.Endpoints)
	etcdConfig.AutoCompactionMode, etcdConfig.AutoCompactionRetention = embed.CompactorModePeriodic, historyRetention.String()
	etcdConfig.QuotaBackendBytes = m.config.QuotaBytes
	etcdConfig.MaxRequestBytes, etcdConfig.MaxTxnOps = maxRequestBytes, etcdstore.MemberMaxOperations
	return etcdConfig, nil
}

// startAlone starts a cluster of one from merged content.
func (m *Member) startAlone(content recovery.Content, clocks recovery.Clocks) (*instance, error) {
	self := membership.NewMember(m.config.Address, []url.URL{getRaftURL(m.config.Address)}, "", nil)
	self.ID = types.ID(rand.Uint64())
	origin := recovery.Origin{Clocks: clocks, NeedsSecondVoter: len(m.config.Endpoints) > 1}
	directory, err := m.disk.createGeneration(origin, func(directory string) error { return recovery.WriteContent(directory, self, content) })
	if err != nil {
		return nil, err
	}
	return m.startInstance(directory, "")
}

// startLearner gives etcd its identity on disk. Left to itself, etcd takes it from the first member
// that answers, whose view may be stale, and then waits for each other member in turn.
func (m *Member) startLearner(admitted admission, clocks recovery.Clocks) (*instance, error) {
	directory, err := m.disk.createGeneration(recovery.Origin{Clocks: clocks}, func(directory string) error {
		return recovery.WriteLearner(directory, admitted.MemberID, admitted.ClusterID)
	})
	if err != nil {
		return nil, err
	}
	return m.startInstance(directory, admitted.InitialCluster)
}

// startInstance starts etcd in directory, as a learner unless initialCluster is empty.
func (m *Member) startInstance(directory, initialCluster string) (*instance, error) {
	etcdConfig, err := m.newEtcdConfig(directory)
	if err != nil {
		return nil, err
	}
	isJoining := initialCluster != ""
	if isJoining {
		etcdConfig.ClusterState, etcdConfig.InitialCluster = embed.ClusterStateFlagExisting, initialCluster
	}
	running := &instance{
		member: m, directory: directory, isJoining: isJoining, backoffs: map[string]admissionBackoff{}, absences: map[string]absence{},
	}
	etcdConfig.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(m.config.Logger, running.verifyConditions))
	if running.raftListener, err = m.listenForRaft(&etcdConfig.PeerTLSInfo); err != nil {
		return nil, err
	}
	if running.etcd, err = embed.StartEtcd(etcdConfig); err != nil {
		_ = running.raftListener.Close()
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	running.server, running.startTime = running.etcd.Server, time.Now()
	running.serveRaft()
	return running, nil
}

// listenForRaft returns a listener with the checks of certificates and the timeouts that etcd's own has.
func (m *Member) listenForRaft(tlsInfo *transport.TLSInfo) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", offsetPort(m.config.ListenAddress, raftPortOffset))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errListenAddress, err)
	}
	listener, err := transport.NewListenerWithOpts(address.String(), "https",
		transport.WithTLSInfo(tlsInfo), transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	return listener, nil
}

func (i *instance) serveRaft() {
	isDistant := func() bool { return i.member.addRoundTrips(0, 1) >= minCompressionRoundTrip }
	i.raftServer = &http.Server{
		Handler:     compressStreams(etcdhttp.NewPeerHandler(i.etcd.GetLogger(), i.server), isDistant),
		ReadTimeout: raftReadTimeout,
		ErrorLog:    slog.NewLogLogger(i.member.config.Logger.Handler(), slog.LevelDebug),
	}
	go func() { _ = i.raftServer.Serve(i.raftListener) }()
	go i.superviseRaftConnections()
}

// superviseRaftConnections gives each new connection a timeout, until etcd stops. etcd 3.7 dials its streams without
// their read timeout, and has no hook for their sockets.
func (i *instance) superviseRaftConnections() {
	ports := []int{i.raftListener.Addr().(*net.TCPAddr).Port}
	for _, address := range i.member.config.Endpoints {
		raftURL := getRaftURL(address)
		if port, err := strconv.Atoi(raftURL.Port()); err == nil {
			ports = append(ports, port)
		}
	}
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-i.server.StopNotify():
			return
		case <-ticks:
			setConnectionTimeouts(ports, i.member.addRoundTrips(rafthttp.DefaultConnReadTimeout, electionRoundTripCount))
		}
	}
}

// closeEtcd stops etcd and releases the Raft port.
func (i *instance) closeEtcd() {
	i.etcd.Close()
	// Serve may not have taken the listener yet.
	_, _ = i.raftServer.Close(), i.raftListener.Close()
}

func (i *instance) serveClients() error {
	listener, err := net.Listen("tcp", i.member.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("store.listen: %w", err)
	}
	tlsConfig := i.member.config.Identity.NewTLSConfig()
	tlsConfig.NextProtos = []string{"h2"}
	server := v3rpc.Server(i.server, tlsConfig, i.verifyReplies(etcdstore.NewBatchInterceptor(v3rpc.NewQuotaKVServer(i.server))),
		grpc.StaticStreamWindowSize(etcdstore.FlowControlBytes), grpc.StaticConnWindowSize(etcdstore.FlowControlBytes),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}))
	i.clientServer = server
	go func() { _ = server.Serve(listener) }()
	return nil
}
