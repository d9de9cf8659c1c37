package devcluster

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

// Isolation says in which directions a process is cut off from the other
// processes. It does not affect traffic with clients.
type Isolation struct {
	IsInboundBlocked  bool
	IsOutboundBlocked bool
	// PartitionSide cuts the process off from those that have another value.
	PartitionSide string
}

// SetIsolation replaces the process's isolation; the zero value heals it. Blocked
// bytes and closes are delayed until then, as TCP delays them in a partition.
func (p *Process) SetIsolation(isolation Isolation) error {
	if !p.cluster.options.IsPartitionable {
		return errors.New("isolation needs a cluster started with IsPartitionable")
	}
	p.cluster.partition.setIsolation(p.cluster.partition.getEndpoint(p.Name), isolation)
	return nil
}

// partition holds the endpoint of each process, by name.
type partition struct {
	endpoints sync.Map
	// nodesByAddress holds the Process of each SFU that has a datagramRelay, by its media address.
	nodesByAddress sync.Map
	// mutex guards changed and every endpoint's isolation.
	mutex sync.Mutex
	// changed is closed and replaced at each change, if a relay waits for one.
	changed chan struct{}
}

// endpoint is what the relays know about one process.
type endpoint struct {
	*Process
	tlsConfig *tls.Config
	isolation Isolation
}

func (p *partition) addEndpoint(process *Process, tlsConfig *tls.Config) *endpoint {
	added := &endpoint{Process: process, tlsConfig: tlsConfig}
	p.endpoints.Store(process.Name, added)
	return added
}

func (p *partition) getEndpoint(name string) *endpoint {
	found, _ := p.endpoints.Load(name)
	return found.(*endpoint)
}

func (p *partition) heal() {
	for _, found := range p.endpoints.Range {
		p.setIsolation(found.(*endpoint), Isolation{})
	}
}

func (p *partition) setIsolation(target *endpoint, isolation Isolation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.isolation = isolation
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

func (i Isolation) isBlocked(destination Isolation) bool {
	return i.IsOutboundBlocked || destination.IsInboundBlocked || i.PartitionSide != destination.PartitionSide
}

func (p *partition) isReachableNow(source, destination *Process) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.getEndpoint(source.Name).isolation.isBlocked(p.getEndpoint(destination.Name).isolation)
}

func (p *partition) waitUntilReachable(source, destination *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for source.isolation.isBlocked(destination.isolation) {
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		changed := p.changed
		p.mutex.Unlock()
		<-changed
		p.mutex.Lock()
	}
}

// startRelays listens at the advertised addresses of process.
func (c *Cluster) startRelays(process *Process, ports *portBlock) error {
	identity, err := pki.LoadRoleIdentity(process.TLSDirectory, process.Role)
	if err != nil {
		return err
	}
	destination := c.partition.addEndpoint(process, identity.NewTLSConfig())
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
		return cloneWithProtocols(destination.tlsConfig, hello.SupportedProtos...), nil
	}})
	defer dialer.Close()
	if dialer.Handshake() != nil {
		return
	}
	state := dialer.ConnectionState()
	source := p.getEndpoint(state.PeerCertificates[0].Subject.CommonName)
	// A TCP handshake needs both directions.
	p.waitUntilReachable(source, destination)
	p.waitUntilReachable(destination, source)
	// The TCP and TLS handshakes take one round trip each.
	time.Sleep(2 * source.cluster.getPath(source.Process, destination.Process).RoundTrip)
	tlsConfig := source.tlsConfig
	if state.NegotiatedProtocol != "" {
		tlsConfig = cloneWithProtocols(tlsConfig, state.NegotiatedProtocol)
	}
	listener, err := tls.Dial("tcp", address, tlsConfig)
	if err != nil {
		return
	}
	go p.copyStream(listener, dialer, destination, source)
	p.copyStream(dialer, listener, source, destination)
}

func cloneWithProtocols(tlsConfig *tls.Config, protocols ...string) *tls.Config {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = protocols
	return tlsConfig
}

func (c *Cluster) getPath(a, b *Process) Path {
	switch {
	case c.options.GetPath != nil:
		return c.options.GetPath(a, b)
	case a.Zone != b.Zone:
		return Path{RoundTrip: c.options.ZoneRoundTrip}
	default:
		return Path{}
	}
}

// copyStream copies input to output while destination is reachable from source, and then closes output.
func (p *partition) copyStream(input, output net.Conn, source, destination *endpoint) {
	defer output.Close()
	path := StreamPath{
		Path:          source.cluster.getPath(source.Process, destination.Process),
		WaitUntilOpen: func() { p.waitUntilReachable(source, destination) },
	}
	if source != destination {
		path.Shapers = []*Shaper{&source.Outbound, &destination.Inbound}
	}
	if getStreamRate := source.cluster.options.GetStreamRate; getStreamRate != nil {
		path.Shapers = append(path.Shapers, &Shaper{rateLimit: getStreamRate(source.Process, destination.Process)})
	}
	path.CopyStream(output, input)
}
