// Package ice implements a node's side of ICE (RFC 8445): a sans-IO, full,
// controlling agent that learns client addresses from their checks. Its STUN
// codec and credentials also serve the Go SDK.
package ice

import (
	"fmt"
	"math/rand/v2"
	"net/netip"

	"github.com/curvato/steadycall/internal/media/profile"
)

// The values of Candidate.Protocol.
const (
	ProtocolUDP = "udp"
	ProtocolTCP = "tcp"
	ProtocolTLS = "tls"
)

// Candidate is an address at which clients reach a node.
type Candidate struct {
	Address netip.AddrPort
	// Protocol is "udp", "tcp" or "tls".
	Protocol string
	// RelayHost is set for "tls" only: the "host:port" of the node's TURN
	// endpoint, through which clients reach Address, one of its UDP candidates.
	RelayHost string
}

// Endpoint is the remote end of a path.
type Endpoint struct {
	Address netip.AddrPort
	// ConnectionID identifies a TCP or TLS connection; it is 0 for UDP.
	ConnectionID uint32
	// TunnelHeaderSize is the most bytes that a TLS connection adds to a datagram, from IP to TURN. It is 0 for UDP and TCP.
	TunnelHeaderSize uint8
}

// GetIPHeaderSize returns the size of the IP header of a packet to address.
func GetIPHeaderSize(address netip.Addr) int {
	const ipv4Size, ipv6Size = 20, 40
	if address.Unmap().Is6() {
		return ipv6Size
	}
	return ipv4Size
}

// MaxCandidates is the most candidates that one node may advertise.
const MaxCandidates = 16

// GetPriority returns the priority of a node's candidate, by its index in the
// node's list. Every candidate of a later epoch is higher, because Firefox
// accepts a second nomination only for a higher pair. The values stay below a
// browser's own, so that they decide the order of pairs.
func GetPriority(epoch profile.Epoch, protocol string, index int) uint32 {
	priority := uint32(epoch)*2*MaxCandidates + uint32(MaxCandidates-1-index)
	if protocol == ProtocolUDP {
		priority += MaxCandidates
	}
	return priority
}

// Generation is the credentials of one offer and its answer. The remote
// fields are empty until the answer arrives.
type Generation struct {
	Generation     uint32
	LocalUsername  string
	LocalPassword  string
	RemoteUsername string
	RemotePassword string
	// IsNominationHeld makes an owner check this generation without nominating
	// it. Firefox cancels the standby's pair if it is unchecked at nomination.
	IsNominationHeld bool
}

// NewCredentials returns a username fragment of 64 random bits and a password of 128.
func NewCredentials(random *rand.Rand) (username, password string) {
	return fmt.Sprintf("%016x", random.Uint64()), fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
}
