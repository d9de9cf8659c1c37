package stream

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"

	"github.com/curvato/steadycall/internal/transport/ice"
)

// TURNCredential is the realm, user name and password of every node's TURN
// endpoint. It is public: the endpoint reaches only the node's own ICE agent,
// which authenticates each session.
const TURNCredential = "steadycall"

var (
	turnKey       = turn.GenerateAuthKey(TURNCredential, TURNCredential, TURNCredential)
	silentLoggers = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	errTCPRelay   = errors.New("TCP allocations are not supported")
)

// ServeTURN accepts TURN connections until ctx ends, and then closes listener.
// TURN is the only way in which browsers carry media over TLS, so listener is
// normally a TLS listener. No relay socket exists: datagrams for peer, the
// node's own UDP candidate, go to the Handler, and all others are discarded.
func (s *Server) ServeTURN(ctx context.Context, listener net.Listener, peer netip.AddrPort) {
	s.serve(ctx, listener, func(c *connection) {
		// The relayed address is never bound. It is peer, because it must differ between nodes
		// that share an IP address: Firefox closes an allocation whose address it already has.
		source := ice.Endpoint{Address: peer, ConnectionID: c.id, TunnelHeaderSize: getTunnelHeaderSize(parseAddress(c.RemoteAddr()), peer)}
		control := &controlConn{turn.NewSTUNConn(c), make(chan struct{})}
		_, err := turn.NewServer(turn.ServerConfig{
			PacketConnConfigs: []turn.PacketConnConfig{{
				PacketConn:            control,
				RelayAddressGenerator: &relay{c, s.handler, source, net.UDPAddrFromAddrPort(peer)},
			}},
			Realm:         TURNCredential,
			AuthHandler:   func(*turn.RequestAttributes) (string, []byte, bool) { return TURNCredential, turnKey, true },
			LoggerFactory: silentLoggers,
		})
		if err == nil {
			<-control.done
		}
	})
}

// getTunnelHeaderSize assumes the larger forms: a TLS 1.2 record, and a padded Data indication instead of a channel.
func getTunnelHeaderSize(client, peer netip.AddrPort) uint8 {
	const tcpSize, recordSize, indicationSize = 32, 29, 35
	return uint8(ice.GetIPHeaderSize(client.Addr()) + tcpSize + recordSize + indicationSize + peer.Addr().BitLen()/8)
}

// controlConn signals the read error at which pion stops serving a connection.
type controlConn struct {
	net.PacketConn
	done chan struct{}
}

func (c *controlConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, address, err := c.PacketConn.ReadFrom(buffer)
	if err != nil {
		close(c.done)
	}
	return size, address, err
}

// relay is both the generator and the net.PacketConn of a connection's one
// allocation. The end of the allocation closes the connection.
type relay struct {
	*connection
	handler Handler
	source  ice.Endpoint
	peer    *net.UDPAddr
}

func (*relay) Validate() error { return nil }

func (r *relay) AllocatePacketConn(turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	return r, r.peer, nil
}

func (*relay) AllocateListener(turn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errTCPRelay
}

func (*relay) AllocateConn(turn.AllocateConnConfig) (net.Conn, error) { return nil, errTCPRelay }

func (r *relay) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, err := r.readOutbound(buffer)
	return size, r.peer, err
}

func (r *relay) WriteTo(packet []byte, destination net.Addr) (int, error) {
	if address, ok := destination.(*net.UDPAddr); ok && address.Port == r.peer.Port && address.IP.Equal(r.peer.IP) {
		r.handler(r.source, packet)
	}
	return len(packet), nil
}
