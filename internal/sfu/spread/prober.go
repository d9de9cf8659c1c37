package spread

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// A peer is probed every probeInterval, and every probeRetryInterval until both directions work.
	probeInterval, probeRetryInterval = 5 * time.Second, 500 * time.Millisecond
	// probeLifetime is how long a datagram proves its direction. It covers the loss of the next one.
	probeLifetime = 12 * time.Second
	// A peer is unreachable after maxFailedProbes replies in a row without that proof.
	maxFailedProbes = 4
)

// ProberConfig is the environment of a Prober.
type ProberConfig struct {
	Loop    *eventloop.Loop
	Logger  *slog.Logger
	Workers mediaplane.Workers
	// Send also accepts Address.
	Send func(address string, envelope *wire.Envelope)
	// Address, RelayAddress and Incarnation are the node's.
	Address      string
	RelayAddress netip.AddrPort
	Incarnation  uint64
}

// Prober tests whether the node and each of its peers receive each other's datagrams at their relay addresses.
// Its messages accompany heartbeats and their replies. Only a peer that replies can fail the test, so a crash or a
// partition fails none.
type Prober struct {
	config ProberConfig
	// route is known only to the cluster, so that no other sender can load the control loop.
	route relay.Route
	paths sorted.Map[string, *relayPath]
	// delegated is by the peer's address.
	delegated sorted.Map[string, *delegatedTests]
}

// relayPath is the state of the test with one peer.
type relayPath struct {
	route relay.Route
	// datagramTime is the arrival of the peer's latest datagram, and messageTime that of its latest wire.RelayProbe.
	datagramTime, messageTime, nextProbeTime eventloop.Time
	failedCount                              int
	// failureTime is when failedCount last rose.
	failureTime eventloop.Time
	// testTime is that of the latest TestPath, and proofTime that of the latest reply that has proven both directions.
	testTime, nextTestTime, proofTime eventloop.Time
}

// NewProber has the workers listen for probes.
func NewProber(config ProberConfig) *Prober {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(nil, config.Incarnation))
	p := &Prober{config: config, route: relay.Route(digest[:])}
	for workerIndex := range config.Workers.GetCount() {
		config.Workers.Send(workerIndex, mediaplane.ListenForRelayProbes{Route: p.route})
	}
	return p
}

func (p *Prober) openPath(address string) *relayPath {
	if p.paths.Get(address) == nil {
		p.paths.Put(address, &relayPath{messageTime: p.config.Loop.Now()})
	}
	return p.paths.Get(address)
}

// ProbePeers starts the probes that are due, and forgets the peers that no longer answer.
func (p *Prober) ProbePeers(peers []*liveness.Peer) {
	now := p.config.Loop.Now()
	p.paths.DeleteFunc(func(path *relayPath) bool { return now.Sub(max(path.messageTime, path.testTime)) > probeLifetime })
	p.sendQueries()
	for _, peer := range peers {
		if !peer.IsUp(probeRetryInterval) {
			continue
		}
		if path := p.openPath(peer.Address); now >= path.nextProbeTime {
			path.nextProbeTime, peer.RelayProbe = now.Add(probeInterval), p.buildMessage(path)
		}
	}
}

// getDatagramAge returns probeLifetime for any higher age.
func (p *Prober) getDatagramAge(path *relayPath) time.Duration {
	return min(p.config.Loop.Now().Sub(path.datagramTime), probeLifetime)
}

// isProof reports whether a datagram with age proves its direction of path. A test on demand voids the earlier ones.
func (p *Prober) isProof(path *relayPath, age time.Duration) bool {
	return age < min(probeLifetime, p.config.Loop.Now().Sub(path.testTime)+testLifetime)
}

func (p *Prober) buildMessage(path *relayPath) *wire.RelayProbe {
	return &wire.RelayProbe{Address: p.config.RelayAddress, Route: p.route, DatagramAge: p.getDatagramAge(path)}
}

// sendDatagram sends the datagram that the node at address has asked for.
func (p *Prober) sendDatagram(address string, probe *wire.RelayProbe) *relayPath {
	path, now := p.openPath(address), p.config.Loop.Now()
	if path.route != probe.Route {
		// A new process may have other settings.
		*path = relayPath{route: probe.Route, testTime: path.testTime, nextProbeTime: min(path.nextProbeTime, now.Add(probeRetryInterval))}
	}
	path.messageTime = now
	p.config.Workers.Send(0, mediaplane.SendRelayProbe{Address: probe.Address, Route: probe.Route, SourceRoute: p.route})
	return path
}

// AnswerProbe takes the probe of a heartbeat from address, and returns that of the reply. Both may be nil.
func (p *Prober) AnswerProbe(address string, probe *wire.RelayProbe) *wire.RelayProbe {
	if probe == nil {
		return nil
	}
	return p.buildMessage(p.sendDatagram(address, probe))
}

// HandleReply takes the probe of a heartbeat reply from address, which may be nil.
func (p *Prober) HandleReply(address string, probe *wire.RelayProbe) {
	if probe == nil {
		return
	}
	path := p.sendDatagram(address, probe)
	isPeerReceiving, isSelfReceiving := p.isProof(path, probe.DatagramAge), p.isProof(path, p.getDatagramAge(path))
	if isPeerReceiving && isSelfReceiving {
		if max(probe.DatagramAge, p.getDatagramAge(path)) < testLifetime {
			path.proofTime = p.config.Loop.Now()
		}
		if path.failedCount >= maxFailedProbes {
			p.config.Logger.Info("relay path works again", "peer", address)
		}
		path.failedCount = 0
		return
	}
	path.nextProbeTime = p.config.Loop.Now().Add(probeRetryInterval)
	// The replies to the probes of a whole partition arrive together, before any datagram that they cause.
	if p.config.Loop.Now().Sub(path.failureTime) < testInterval {
		return
	}
	path.failureTime = p.config.Loop.Now()
	if path.failedCount++; path.failedCount == maxFailedProbes {
		p.config.Logger.Error("UDP to or from a peer's sfu.relay_advertise fails, so no section opens there", "peer", address,
			"peerRelayAddress", probe.Address, "isPeerReceiving", isPeerReceiving,
			"ownRelayAddress", p.config.RelayAddress, "isSelfReceiving", isSelfReceiving)
	}
}

// HandleDatagram takes a worker's report of a peer's datagram.
func (p *Prober) HandleDatagram(event mediaplane.RelayProbeReceived) {
	for path := range p.paths.IterateValues() {
		if path.route == event.SourceRoute {
			path.datagramTime = p.config.Loop.Now()
		}
	}
}

// IsUnreachable reports whether the peer at address has failed the test.
func (p *Prober) IsUnreachable(address string) bool {
	path := p.paths.Get(address)
	return path != nil && path.failedCount >= maxFailedProbes
}

// ListUnreachable returns the cluster addresses of those peers, in order.
func (p *Prober) ListUnreachable() (addresses []string) {
	for address := range p.paths.IterateKeys() {
		if p.IsUnreachable(address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
