package mesh

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"net"
	"time"
)

// ownAddressInterval spaces the probes of an address at which nobody has answered yet.
const ownAddressInterval = time.Second

var (
	errProbed   = errors.New("a starting process has probed this address")
	errOwnProbe = errors.New("this process has probed its own address")
)

// processID tells this process's answer to a probe from another's.
var processID = rand.Text()

// IsAddressServed reports whether a Mesh with a certificate that tlsConfig trusts answers at address. A handshake
// alone does not show that, since a proxy may complete it. It blocks for at most connectTimeout.
func IsAddressServed(address string, tlsConfig *tls.Config) bool {
	return probeAddress(address, tlsConfig).IsProbe
}

// WatchOwnAddress probes the advertised address until some process answers there or the Mesh closes, and calls
// handleDuplicate if that is another one. Behind a NAT none may ever answer.
func (m *Mesh) WatchOwnAddress(tlsConfig *tls.Config, handleDuplicate func()) {
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(ownAddressInterval):
		}
		if reply := probeAddress(m.config.Address, tlsConfig); reply.IsProbe {
			if reply.Address != processID {
				handleDuplicate()
			}
			return
		}
	}
}

// probeAddress returns the zero value if no Mesh answers. The Address of each greeting is its sender's processID.
func probeAddress(address string, tlsConfig *tls.Config) (reply greeting) {
	deadline := time.Now().Add(connectTimeout)
	socket, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", address, tlsConfig)
	if err != nil {
		return greeting{}
	}
	defer socket.Close()
	if socket.SetDeadline(deadline) != nil || gob.NewEncoder(socket).Encode(greeting{IsProbe: true, Address: processID}) != nil ||
		gob.NewDecoder(socket).Decode(&reply) != nil {
		return greeting{}
	}
	return reply
}

// answerProbe replies to probeAddress, and returns the error that ends the connection.
func (c *connection) answerProbe(probe greeting) error {
	cause := errProbed
	if probe.Address == processID {
		cause = errOwnProbe
	}
	return errors.Join(cause, c.encoder.values.Encode(greeting{IsProbe: true, Address: processID}), c.encoder.writer.Flush())
}
