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

// reservedFileCount covers the generator's loops, logs and status requests.
const reservedFileCount = 200

// serverNetwork emulates the servers' end of the clients' traffic: partitions,
// loss and rate limits. The zero value passes everything. The maps do not change during a run.
type serverNetwork struct {
	nodes map[netip.AddrPort]*serverLink
	// gateways is keyed by host:port.
	gateways map[string]*serverLink
}

// serverLink is shared by every loop of the generator. Directions are the server's.
type serverLink struct {
	inbound, outbound gate
	process           *devcluster.Process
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

// relayConnection returns the client's end of a connection that passes through the link to server.
func (l *serverLink) relayConnection(server net.Conn) net.Conn {
	client, relay := net.Pipe()
	copyStream := func(output, input net.Conn, gate *gate, shaper *devcluster.Shaper) {
		defer output.Close()
		path := devcluster.StreamPath{Shapers: []*devcluster.Shaper{shaper}, WaitUntilOpen: gate.waitUntilOpen}
		path.CopyStream(output, input)
	}
	go copyStream(server, relay, &l.inbound, &l.process.Inbound)
	go copyStream(relay, server, &l.outbound, &l.process.Outbound)
	return client
}

// checkFileLimit refuses a run whose sockets exceed the process's limit, since failed dials would look like a slow
// cluster.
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
		return fmt.Errorf("the run needs %d open files and the limit is %d: raise \"ulimit -n\", or use --scale or --shard",
			fileCount, limit.Cur)
	}
	return nil
}
