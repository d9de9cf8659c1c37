// Package cluster runs unmodified server processes, each in its own network namespace, and injects faults into them.
// The caller's namespace routes between them and holds the clients, which reach both sides of every partition.
// The caller must have private network and mount namespaces.
package cluster

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/curvato/steadycall/test/blackbox/record"
)

const (
	clientIP = "10.88.0.1"
	// WebhookAddress is where the nodes post their webhooks.
	WebhookAddress = clientIP + ":9000"
	zoneCount      = 3
)

// Options configure a Cluster.
type Options struct {
	Executable string
	// Directory receives the secrets, disks and logs.
	Directory                           string
	StoreCount, GatewayCount, NodeCount int
	// HasRegions makes each zone a region of two zones, so that the faults of a zone are those of a region.
	HasRegions bool
	// Flags are passed to every server process.
	Flags []string
}

// Cluster is a set of server processes.
type Cluster struct {
	Stores, Gateways, Nodes []*Process
	WebhookSecret           []byte

	options     Options
	recorder    *record.Recorder
	tokenSecret []byte
	hasData     bool
}

// Start creates the namespaces and secrets, and waits until every process is ready.
func Start(options Options, recorder *record.Recorder) (*Cluster, error) {
	c := &Cluster{options: options, recorder: recorder, WebhookSecret: []byte(rand.Text() + rand.Text())}
	runShell(`mount -t tmpfs tmpfs /run; mkdir /run/netns; ip link set lo up; ip addr add %s/32 dev lo
		echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv4/tcp_tw_reuse`, clientIP)
	runCommand(options.Executable, "keygen", c.getPath("secrets"))
	key, err := os.ReadFile(c.getPath("secrets/token-1.key"))
	if err != nil {
		return nil, err
	}
	c.tokenSecret = []byte(strings.TrimSpace(string(key)))
	if err := os.WriteFile(c.getPath("secrets/webhook"), c.WebhookSecret, 0o600); err != nil {
		return nil, err
	}
	c.Stores = c.addProcesses("store", 1, options.StoreCount)
	c.Gateways = c.addProcesses("gateway", 2, options.GatewayCount)
	c.Nodes = c.addProcesses("sfu", 3, options.NodeCount)
	c.startProcesses(c.listProcesses()...)
	if err := c.waitUntilReady(); err != nil {
		return nil, err
	}
	c.hasData = true
	return c, nil
}

func (c *Cluster) addProcesses(role string, subnet, count int) (processes []*Process) {
	for index := range count {
		process := &Process{
			Name: fmt.Sprint(role, index+1), IP: fmt.Sprintf("10.88.%d.%d", subnet, index+1),
			role: role, zone: fmt.Sprint("zone", index%zoneCount+1),
		}
		process.locationFlags = []string{"--node.zone=" + process.zone}
		if c.options.HasRegions {
			process.locationFlags = []string{
				"--node.region=" + process.zone, fmt.Sprintf("--node.zone=%s-%d", process.zone, index/zoneCount%2),
			}
		}
		runShell(`ip netns add %[1]s; ip link add name %[1]s type veth peer name eth0 netns %[1]s
			ip addr add %[3]s/32 dev %[1]s; ip link set dev %[1]s up; ip route add %[2]s/32 dev %[1]s
			ip -n %[1]s link set lo up; ip -n %[1]s addr add %[2]s/32 dev eth0; ip -n %[1]s link set eth0 up
			ip -n %[1]s route add %[3]s/32 dev eth0; ip -n %[1]s route add default via %[3]s`,
			process.Name, process.IP, clientIP)
		processes = append(processes, process)
	}
	return processes
}

func (c *Cluster) getPath(name string) string { return filepath.Join(c.options.Directory, name) }

func (c *Cluster) listProcesses() []*Process { return slices.Concat(c.Stores, c.Gateways, c.Nodes) }

func (c *Cluster) listZone(zone string) []*Process {
	return slices.DeleteFunc(c.listProcesses(), func(process *Process) bool { return process.zone != zone })
}

func (c *Cluster) listStoreFlags() []string {
	var endpoints []string
	for _, store := range c.Stores {
		endpoints = append(endpoints, store.IP+":7870")
	}
	return []string{"--secrets.tls-directory=" + c.getPath("secrets"), "--store.endpoints=" + strings.Join(endpoints, ",")}
}

func (c *Cluster) listFlags(process *Process) []string {
	flags := append(c.listStoreFlags(), "--secrets.token-key-files="+c.getPath("secrets/token-1.key"),
		"--node.name="+process.Name, "--node.ip="+process.IP,
		fmt.Sprintf("--%s.monitoring-listen=%s", process.role, process.getMonitoringAddress()))
	switch process.role {
	case "store":
		flags = append(flags, "--store.data-directory="+c.getPath(process.Name))
	case "sfu":
		flags = append(flags, "--sfu.workers=1", "--webhook.url=http://"+WebhookAddress,
			"--webhook.secret-file="+c.getPath("secrets/webhook"))
	}
	if c.hasData && process.role != "store" {
		flags = append(flags, "--store.expects-data=true")
	}
	return slices.Concat(flags, process.locationFlags, c.options.Flags)
}

// runCommand panics if the command fails: the harness cannot go on without its network or disks.
func runCommand(name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s %q: %v: %s", name, arguments, err, output))
	}
}

func runShell(format string, arguments ...any) {
	runCommand("sh", "-ec", fmt.Sprintf(format, arguments...))
}

func excludeProcesses(processes []*Process, excluded ...*Process) []*Process {
	return slices.DeleteFunc(slices.Clone(processes), func(process *Process) bool {
		return slices.Contains(excluded, process)
	})
}
