package member

import (
	"fmt"
	"net"
	"net/url"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/config"
	"github.com/curvato/steadycall/internal/pki"
)

const (
	// A dead leader stops writes for one to two election timeouts. A shorter
	// one deposes a leader whose disk or network stalls briefly.
	heartbeatMillis       = 50
	electionTimeoutMillis = 500
	// historyRetention is how long overwritten values are kept, and so bounds the database
	// at the live keys plus two such periods of writes. No reader needs the history.
	historyRetention   = 30 * time.Second
	databaseQuotaBytes = 8 << 30
	// maxRequestBytes leaves room for store.MaxOperations large records.
	maxRequestBytes = 8 << 20
	// streamWorkerCount goroutines keep their grown stacks between requests. Further requests, and watches beyond it, get new ones.
	streamWorkerCount = 256
)

func getRaftURL(address string) url.URL {
	return url.URL{Scheme: "https", Host: offsetPort(address, raftPortOffset)}
}

func (m *Member) newEtcdConfig(directory string) (*embed.Config, error) {
	// etcd binds only to IP addresses.
	listenAddress, err := net.ResolveTCPAddr("tcp", m.config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("store.listen: %w", err)
	}
	if listenAddress.IP == nil {
		listenAddress.IP = net.IPv4zero // A wildcard listener of Go accepts IPv6 too.
	}
	files, hostname := m.config.Identity.Files, pki.GetRoleHostname(config.RoleStore)
	etcdConfig := embed.NewConfig()
	etcdConfig.Name = m.config.Address
	etcdConfig.Dir = directory
	etcdConfig.ListenPeerUrls = []url.URL{getRaftURL(listenAddress.String())}
	etcdConfig.AdvertisePeerUrls = []url.URL{getRaftURL(m.config.Address)}
	etcdConfig.InitialCluster = etcdConfig.InitialClusterFromName(etcdConfig.Name)
	// serveClients opens the client port, once that is safe.
	etcdConfig.ListenClientUrls = nil
	etcdConfig.AdvertiseClientUrls = []url.URL{{Scheme: "https", Host: m.config.Address}}
	etcdConfig.PeerTLSInfo = transport.TLSInfo{
		CertFile: files.Certificate, KeyFile: files.Key, TrustedCAFile: files.CA,
		ClientCertAuth: true, SkipClientSANVerify: true, ServerName: hostname, AllowedHostnames: []string{hostname},
	}
	etcdConfig.TlsMinVersion = "TLS1.3"
	etcdConfig.TickMs, etcdConfig.ElectionMs = heartbeatMillis, electionTimeoutMillis
	// The strict check refuses every change for 5 s after a member has connected. The leader removes only stopped identities.
	etcdConfig.StrictReconfigCheck = false
	etcdConfig.MaxLearners = len(m.config.Endpoints)
	etcdConfig.AutoCompactionMode, etcdConfig.AutoCompactionRetention = embed.CompactorModePeriodic, historyRetention.String()
	etcdConfig.QuotaBackendBytes = databaseQuotaBytes
	etcdConfig.MaxRequestBytes, etcdConfig.MaxTxnOps = maxRequestBytes, etcdstore.MemberMaxOperations
	etcdConfig.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(m.config.Logger))
	return etcdConfig, nil
}

// startAlone starts a cluster of one from log, or an empty one if log is the zero raftLog.
func (m *Member) startAlone(log raftLog) (*instance, error) {
	if log.directory == "" {
		return m.startInstance("", func(*embed.Config) {})
	}
	if err := log.commitAllEntries(); err != nil {
		return nil, fmt.Errorf("commit the log in %s: %w", log.directory, err)
	}
	return m.startInstance(log.directory, func(etcdConfig *embed.Config) { etcdConfig.ForceNewCluster = true })
}

func (m *Member) startLearner(initialCluster string) (*instance, error) {
	return m.startInstance("", func(etcdConfig *embed.Config) {
		etcdConfig.ClusterState, etcdConfig.InitialCluster = embed.ClusterStateFlagExisting, initialCluster
	})
}

// startInstance starts etcd in directory, or in a new generation if directory is empty.
func (m *Member) startInstance(directory string, configure func(*embed.Config)) (_ *instance, err error) {
	if directory == "" {
		if directory, err = m.disk.createGeneration(); err != nil {
			return nil, err
		}
	}
	etcdConfig, err := m.newEtcdConfig(directory)
	if err != nil {
		return nil, err
	}
	configure(etcdConfig)
	etcd, err := embed.StartEtcd(etcdConfig)
	if err != nil {
		return nil, err
	}
	return &instance{member: m, etcd: etcd, server: etcd.Server, directory: directory, isJoining: !etcdConfig.IsNewCluster()}, nil
}

func (i *instance) serveClients() error {
	listener, err := net.Listen("tcp", i.member.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("store.listen: %w", err)
	}
	tlsConfig := i.member.config.Identity.NewTLSConfig()
	tlsConfig.NextProtos = []string{"h2"}
	server := v3rpc.Server(i.server, tlsConfig, etcdstore.NewBatchInterceptor(v3rpc.NewQuotaKVServer(i.server)),
		grpc.StaticStreamWindowSize(etcdstore.FlowControlBytes), grpc.StaticConnWindowSize(etcdstore.FlowControlBytes),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}))
	i.clientServer = server
	go func() { _ = server.Serve(listener) }()
	return nil
}
