// Package devcluster runs a cluster of child processes on loopback, with
// generated secrets and free ports, and injects faults into it.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/protocol"
)

const (
	startTimeout       = 90 * time.Second
	adminTokenLifetime = 30 * 24 * time.Hour
)

// Options configure a Cluster.
type Options struct {
	// Executable is the steadycall binary; empty means the running one.
	Executable   string
	StoreCount   int
	GatewayCount int
	SFUCount     int
	// ZoneCount is the number of failure zones over which the processes of each role are distributed; 0 means 1.
	ZoneCount int
	// Locate, if set, replaces ZoneCount. index counts the processes of role from 0.
	Locate func(role config.Role, index int) Location
	// DataBytesPerSecond is the cluster's budget for data messages; 0 means the product's default.
	DataBytesPerSecond int
	// NodeMaxParticipants, NodeEgress and WorkerCount configure each SFU; 0 means the product's default.
	NodeMaxParticipants int
	NodeEgress          bwe.Bitrate
	WorkerCount         int
	// SectionSize, if it is not 0, is the nodes' config.SectionSizeVariable.
	SectionSize int
	// NodeCores, if not empty, lists cores or ranges, such as "4-7", to which the SFUs are confined in turn. It needs Linux's taskset.
	NodeCores []string
	// StoreCores is the same for the store's members.
	StoreCores []string
	// NodeCPULimit is the number of cores that each SFU may use on average, or 0 for no limit. It needs Linux.
	NodeCPULimit float64
	// MediaIP is the address on which the SFUs receive media; the zero value means 127.0.0.1.
	MediaIP netip.Addr
	// MediaAdvertise, if not empty, has the advertised media address of each SFU.
	MediaAdvertise []string
	// Settings are further configuration keys and their values, for every process.
	// With sfu.tls_cert_file, a certificate for localhost, each SFU also carries media inside TLS.
	Settings map[string]string
	// IsPartitionable passes all traffic between processes through relays, which
	// Process.SetIsolation, the processes' shapers, ZoneRoundTrip, GetPath and GetStreamRate need.
	IsPartitionable bool
	// ZoneRoundTrip delays the traffic between processes of different zones.
	ZoneRoundTrip time.Duration
	// GetPath, if set, replaces ZoneRoundTrip.
	GetPath func(a, b *Process) Path
	// GetStreamRate, if set, limits each direction of each connection between a and b, as TCP's congestion window does. 0 means no limit.
	GetStreamRate func(a, b *Process) bwe.Bitrate
	// LogDirectory receives NAME.log of each process; empty means Cluster.Directory.
	LogDirectory string
	// Log, if set, receives a copy of every log. It must be safe for concurrent use.
	Log io.Writer
	// HandleExit, if set, is called when a process ends without Kill, Terminate or Close.
	HandleExit func(process *Process, cause error)
}

// Location is the position of a process. Region is empty in a cluster without regions.
type Location struct{ Region, Zone string }

// Cluster is a running local cluster. Its methods and those of its processes are safe for concurrent use.
type Cluster struct {
	// Directory holds the secrets and the store's data. Close removes it.
	Directory    string
	TokenKeyFile string
	Keyring      *protocol.Keyring
	AdminToken   string
	// GatewayURLs are base URLs, such as http://127.0.0.1:10002.
	GatewayURLs    []string
	StoreEndpoints []string
	// Processes lists the stores, then the gateways, then the SFUs.
	Processes []*Process

	options   Options
	authority *pki.Authority
	partition partition
	// listeners are the port reservations and relays.
	listeners []io.Closer
}

// Start starts a cluster and waits until every process is ready. ctx bounds
// only the start; the cluster runs until Close or the end of this process.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if count := len(options.MediaAdvertise); count > 0 && count != options.SFUCount {
		return nil, fmt.Errorf("%d advertised media addresses for %d SFUs, expected one for each", count, options.SFUCount)
	}
	if options.NodeCPULimit > 0 && runtime.GOOS != "linux" {
		return nil, fmt.Errorf("NodeCPULimit %g needs Linux, actual %s", options.NodeCPULimit, runtime.GOOS)
	}
	directory, err := os.MkdirTemp("", "steadycall-")
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{Directory: directory, options: options}
	if err := cluster.start(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.options.Executable == "" {
		if c.options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	c.options.LogDirectory = cmp.Or(c.options.LogDirectory, c.Directory)
	if err := errors.Join(os.MkdirAll(c.options.LogDirectory, 0o750), c.generateSecrets()); err != nil {
		return err
	}
	for roleIndex, count := range []int{c.options.StoreCount, c.options.GatewayCount, c.options.SFUCount} {
		for index := range count {
			if err := c.addProcess(config.Roles[roleIndex], index); err != nil {
				return err
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// The stores start first, so that the other roles log no connection errors.
	if err := startProcesses(ctx, c.Processes[:c.options.StoreCount]); err != nil {
		return err
	}
	return startProcesses(ctx, c.Processes[c.options.StoreCount:])
}

func startProcesses(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range processes {
		group.Go(func() error {
			if err := process.Restart(); err != nil {
				return err
			}
			return process.WaitUntilReady(ctx)
		})
	}
	return group.Wait()
}

func (c *Cluster) generateSecrets() (err error) {
	if c.authority, err = pki.NewAuthority(); err != nil {
		return err
	}
	c.TokenKeyFile = filepath.Join(c.Directory, "dev.key")
	if err := pki.GenerateSecretFile(c.TokenKeyFile); err != nil {
		return err
	}
	if c.Keyring, err = (&config.Secrets{TokenKeyFiles: []string{c.TokenKeyFile}}).LoadKeyring(); err != nil {
		return err
	}
	c.AdminToken = c.Keyring.SignAdminToken("dev", time.Now().Add(adminTokenLifetime))
	return nil
}

// GetProcesses returns the processes of role.
func (c *Cluster) GetProcesses(role config.Role) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return process.Role != role })
}

// OpenStore returns a client of the store for blocking calls (Run). The caller closes it.
// It connects past the relays, so it may use an isolated member that still has a quorum.
func (c *Cluster) OpenStore() (*etcdstore.Client, error) {
	return OpenStoreMembers(c.GetProcesses(config.RoleStore)...)
}

// OpenStoreMembers is OpenStore for a client that uses no other member than stores.
func OpenStoreMembers(stores ...*Process) (*etcdstore.Client, error) {
	identity, err := pki.LoadRoleIdentity(stores[0].TLSDirectory, config.RoleStore)
	if err != nil {
		return nil, err
	}
	var endpoints []string
	for _, process := range stores {
		endpoints = append(endpoints, process.clusterListenAddress)
	}
	return etcdstore.Open(etcdstore.Config{
		Endpoints: endpoints,
		TLS:       identity.NewTLSConfig(),
		Post:      func(callback func()) { callback() },
		Logger:    slog.New(slog.DiscardHandler),
	})
}

// Close kills every process, waits for them, and removes Directory.
func (c *Cluster) Close() error {
	KillAll(c.Processes...)
	for _, listener := range c.listeners {
		_ = listener.Close()
	}
	c.partition.heal()
	return os.RemoveAll(c.Directory)
}
