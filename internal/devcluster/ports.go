package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// The ports of a process, as offsets in its portBlock.
const (
	monitoringPortOffset = 1
	// clusterPortOffset is the mesh port, or the first of a store member's three.
	clusterPortOffset = 2
	// publicPortOffset is a gateway's HTTP port or an SFU's media port.
	publicPortOffset = 3
	// tlsPortOffset is an SFU's port for media inside TLS.
	tlsPortOffset = 4
	// relayPortOffset is the first of the relays in front of the ports from clusterPortOffset.
	// As a UDP port, it is in front of an SFU's media port.
	relayPortOffset = 5
	portBlockSize   = 8
)

// Blocks lie below the ephemeral range, so that no outgoing connection takes
// the port of a process that is down.
const (
	firstPort          = 12000
	portBlockCount     = (32768 - firstPort) / portBlockSize
	maxReserveAttempts = 200
)

var loopback = netip.MustParseAddr("127.0.0.1")

// portBlock is a range of free ports. Its listener on the first port keeps
// other local clusters out of the range.
type portBlock struct {
	net.Listener
	first uint16
}

func (b *portBlock) getAddress(offset uint16) string {
	return netip.AddrPortFrom(loopback, b.first+offset).String()
}

func reservePorts(mediaIP netip.Addr) (*portBlock, error) {
	var err error
	for range maxReserveAttempts {
		block := &portBlock{first: uint16(firstPort + portBlockSize*rand.IntN(portBlockCount))}
		if block.Listener, err = net.Listen("tcp", block.getAddress(0)); err != nil {
			continue
		}
		if err = block.checkFree(mediaIP); err == nil {
			return block, nil
		}
		_ = block.Close()
	}
	return nil, fmt.Errorf("find %d consecutive free ports: %w", portBlockSize, err)
}

func (b *portBlock) checkFree(mediaIP netip.Addr) error {
	for offset := uint16(1); offset < portBlockSize; offset++ {
		listener, err := net.Listen("tcp", b.getAddress(offset))
		if err != nil {
			return err
		}
		_ = listener.Close()
	}
	socket, err := net.ListenPacket("udp", netip.AddrPortFrom(mediaIP, b.first+publicPortOffset).String())
	if err != nil {
		return err
	}
	return socket.Close()
}
