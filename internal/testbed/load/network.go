package load

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// reservedFileCount covers the generator's loops, logs and status requests.
	reservedFileCount = 200
)

// serverNetwork emulates the servers' end of the clients' traffic: distance, network
// faults and the egress cap. The zero value passes everything. The maps do not change during a run.
type serverNetwork struct {
	nodes map[netip.AddrPort]*serverLink
	// gateways is keyed by host:port.
	gateways map[string]*serverLink
	// gatewayRegions is indexed like the signalling URLs. It is unused in a cluster without regions.
	gatewayRegions []int
	// regionNetworks replaces nodes for an existing cluster.
	regionNetworks []regionNetwork
	// regionHosts indexes the regionNetworks of one address, so that a packet does not search hundreds of them.
	regionHosts map[netip.Addr]*serverLink
	cluster     *scenario.Cluster
	// hasShapers means that a fault of the plan uses the processes' shapers.
	hasShapers bool
}

// getPath returns the path between a server and the clients of a region.
func (n *serverNetwork) getPath(clientRegion int, link *serverLink) devcluster.Path {
	return devcluster.Path(n.cluster.GetRegionPath(clientRegion, link.region))
}

// wrapConnection passes a client's connection through the emulated network of a gateway.
func (n *serverNetwork) wrapConnection(socket net.Conn, clientRegion int, link *serverLink) net.Conn {
	path := n.getPath(clientRegion, link)
	if path == (devcluster.Path{}) && !n.hasShapers {
		return gatedConnection{socket, link}
	}
	clientEnd, relayEnd := net.Pipe()
	copyStream := func(output, input net.Conn, shaper *devcluster.Shaper, gate *gate) {
		defer output.Close()
		stream := devcluster.StreamPath{Path: path, Shapers: []*devcluster.Shaper{shaper}, WaitUntilOpen: gate.waitUntilOpen}
		stream.CopyStream(output, input)
	}
	go copyStream(socket, relayEnd, &link.process.Inbound, &link.inbound)
	go copyStream(relayEnd, socket, &link.process.Outbound, &link.outbound)
	return clientEnd
}

// serverLink is shared by every loop of the generator. Directions are the server's.
type serverLink struct {
	process           *devcluster.Process
	region            int
	inbound, outbound gate
}

// gate drops datagrams and delays TCP streams while it is blocked.
type gate struct {
	isBlocked atomic.Bool
	// mutex is write-locked while isBlocked.
	mutex sync.RWMutex
}

func (g *gate) setBlocked(isBlocked bool) {
	switch {
	case g.isBlocked.Swap(isBlocked) == isBlocked:
	case isBlocked:
		g.mutex.Lock()
	default:
		g.mutex.Unlock()
	}
}

func (g *gate) waitUntilOpen() {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
}

type gatedConnection struct {
	net.Conn
	link *serverLink
}

func (c gatedConnection) Read(buffer []byte) (int, error) {
	defer c.link.outbound.waitUntilOpen()
	return c.Conn.Read(buffer)
}

func (c gatedConnection) Write(buffer []byte) (int, error) {
	c.link.inbound.waitUntilOpen()
	return c.Conn.Write(buffer)
}

// checkFileLimit refuses a run whose sockets exceed the process's limit, since failed dials would look like a slow cluster.
func checkFileLimit(rooms []*scenario.Room) error {
	fileCount := reservedFileCount
	for _, room := range rooms {
		fileCount += room.Size
		if !room.IsSignallingOnly {
			fileCount += len(room.Members)
		}
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if uint64(fileCount) > limit.Cur {
		return fmt.Errorf("the run needs %d open files and the limit is %d: raise \"ulimit -n\", or use --scale or --shard", fileCount, limit.Cur)
	}
	return nil
}
