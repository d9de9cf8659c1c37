package devcluster

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

const (
	relayBufferBytes = 16 << 10
	// maxDelayedChunkCount is the number of reads that a connection between zones has in flight.
	maxDelayedChunkCount = 1024
)

// Isolation says in which directions a process is cut off from the other
// processes. It does not affect traffic with clients.
type Isolation struct {
	IsInboundBlocked  bool
	IsOutboundBlocked bool
	// IsPartitioned cuts the process off from those for which it is not set.
	IsPartitioned bool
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
	endpoints     sync.Map
	zoneRoundTrip time.Duration
	// mutex guards changed and every endpoint's isolation.
	mutex sync.Mutex
	// changed is closed and replaced at each change, if a relay waits for one.
	changed chan struct{}
}

// endpoint is what the relays know about one process.
type endpoint struct {
	zone      string
	tlsConfig *tls.Config
	isolation Isolation
}

func (p *partition) addEndpoint(name, zone string, tlsConfig *tls.Config) *endpoint {
	added := &endpoint{zone: zone, tlsConfig: tlsConfig}
	p.endpoints.Store(name, added)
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

func (p *partition) waitUntilReachable(source, destination *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for source.isolation.IsOutboundBlocked || destination.isolation.IsInboundBlocked || source.isolation.IsPartitioned != destination.isolation.IsPartitioned {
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
	destination := c.partition.addEndpoint(process.Name, process.Zone, identity.NewTLSConfig())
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
	time.Sleep(2 * p.getRoundTrip(source, destination))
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

func (p *partition) getRoundTrip(source, destination *endpoint) time.Duration {
	if source.zone == destination.zone {
		return 0
	}
	return p.zoneRoundTrip
}

// copyStream copies input to output while destination is reachable from source, and then closes output.
func (p *partition) copyStream(input, output net.Conn, source, destination *endpoint) {
	defer output.Close()
	var reader io.Reader = input
	if roundTrip := p.getRoundTrip(source, destination); roundTrip > 0 {
		delayed := newDelayedReader(input, roundTrip/2)
		defer delayed.Close()
		reader = delayed
	}
	buffer := make([]byte, relayBufferBytes)
	for {
		byteCount, readErr := reader.Read(buffer)
		p.waitUntilReachable(source, destination)
		if _, err := output.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}

// newDelayedReader returns the bytes of input, and its end, each delay after their arrival.
func newDelayedReader(input io.Reader, delay time.Duration) io.ReadCloser {
	type chunk struct {
		content     []byte
		releaseTime time.Time
	}
	chunks := make(chan chunk, maxDelayedChunkCount)
	go func() {
		defer close(chunks)
		buffer := make([]byte, relayBufferBytes)
		for err := error(nil); err == nil; {
			var byteCount int
			byteCount, err = input.Read(buffer)
			chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}
		}
	}()
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.releaseTime))
			_, _ = writer.Write(next.content) // It fails at once after Close, which lets the input drain.
		}
	}()
	return reader
}
