package devcluster

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/config"
	"github.com/curvato/steadycall/internal/pki"
)

// Isolation says in which directions a process is cut off from the other
// processes. It does not affect traffic with clients.
type Isolation struct {
	IsInboundBlocked  bool
	IsOutboundBlocked bool
}

// SetIsolation replaces the process's isolation; the zero value heals it. Blocked
// bytes and closes are delayed until then, as TCP delays them in a partition.
func (p *Process) SetIsolation(isolation Isolation) error {
	if !p.cluster.options.IsPartitionable {
		return errors.New("isolation needs a cluster started with IsPartitionable")
	}
	p.cluster.partition.getEndpoint(p.Name).setIsolation(isolation)
	return nil
}

// partition holds the endpoint of each process, by name.
type partition struct {
	endpoints sync.Map
}

// endpoint is what the relays know about one process.
type endpoint struct {
	tlsConfig *tls.Config

	mutex     sync.Mutex
	changed   *sync.Cond
	isolation Isolation
}

func (p *partition) addEndpoint(name string, tlsConfig *tls.Config) *endpoint {
	added := &endpoint{tlsConfig: tlsConfig}
	added.changed = sync.NewCond(&added.mutex)
	p.endpoints.Store(name, added)
	return added
}

func (p *partition) getEndpoint(name string) *endpoint {
	found, _ := p.endpoints.Load(name)
	return found.(*endpoint)
}

func (p *partition) heal() {
	for _, found := range p.endpoints.Range {
		found.(*endpoint).setIsolation(Isolation{})
	}
}

func (e *endpoint) setIsolation(isolation Isolation) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isolation = isolation
	e.changed.Broadcast()
}

// waitUntilClear waits until direction, a field of e.isolation, is false.
func (e *endpoint) waitUntilClear(direction *bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for *direction {
		e.changed.Wait()
	}
}

func waitUntilReachable(source, destination *endpoint) {
	source.waitUntilClear(&source.isolation.IsOutboundBlocked)
	destination.waitUntilClear(&destination.isolation.IsInboundBlocked)
}

// startRelays listens at the advertised addresses of process.
func (c *Cluster) startRelays(process *Process, ports *portBlock) error {
	identity, err := pki.LoadRoleIdentity(process.TLSDirectory, process.Role)
	if err != nil {
		return err
	}
	destination := c.partition.addEndpoint(process.Name, identity.NewTLSConfig())
	portCount := uint16(1)
	if process.Role == config.RoleStore {
		portCount = member.PortCount
	}
	for offset := range portCount {
		listener, err := net.Listen("tcp", ports.getAddress(relayPortOffset+offset))
		if err != nil {
			return err
		}
		c.listeners = append(c.listeners, listener)
		go func() {
			for {
				connection, err := listener.Accept()
				if err != nil {
					return
				}
				go c.partition.relayConnection(connection, destination, ports.getAddress(clusterPortOffset+offset))
			}
		}()
	}
	return nil
}

// relayConnection terminates TLS with the two processes' own certificates, because on
// loopback only the client certificate tells which process has dialled.
func (p *partition) relayConnection(connection net.Conn, destination *endpoint, address string) {
	dialer := tls.Server(connection, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return withProtocols(destination.tlsConfig, hello.SupportedProtos...), nil
	}})
	defer dialer.Close()
	if dialer.Handshake() != nil {
		return
	}
	state := dialer.ConnectionState()
	source := p.getEndpoint(state.PeerCertificates[0].Subject.CommonName)
	// A TCP handshake needs both directions.
	waitUntilReachable(source, destination)
	waitUntilReachable(destination, source)
	tlsConfig := source.tlsConfig
	if state.NegotiatedProtocol != "" {
		tlsConfig = withProtocols(tlsConfig, state.NegotiatedProtocol)
	}
	listener, err := tls.Dial("tcp", address, tlsConfig)
	if err != nil {
		return
	}
	go copyStream(listener, dialer, destination, source)
	copyStream(dialer, listener, source, destination)
}

func withProtocols(tlsConfig *tls.Config, protocols ...string) *tls.Config {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = protocols
	return tlsConfig
}

// copyStream copies input to output while destination is reachable from source, and then closes output.
func copyStream(input, output net.Conn, source, destination *endpoint) {
	defer output.Close()
	buffer := make([]byte, 16<<10)
	for {
		byteCount, readErr := input.Read(buffer)
		waitUntilReachable(source, destination)
		if _, err := output.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}
