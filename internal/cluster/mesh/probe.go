package mesh

import (
	"crypto/tls"
	"encoding/gob"
	"errors"
	"net"
	"time"
)

var errProbed = errors.New("a starting process has probed this address")

// IsAddressServed reports whether a Mesh with a certificate that tlsConfig trusts answers at address. A handshake
// alone does not show that, since a proxy may complete it. It blocks for at most connectTimeout.
func IsAddressServed(address string, tlsConfig *tls.Config) bool {
	deadline := time.Now().Add(connectTimeout)
	socket, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", address, tlsConfig)
	if err != nil {
		return false
	}
	defer socket.Close()
	var reply frame
	return socket.SetDeadline(deadline) == nil && gob.NewEncoder(socket).Encode(frame{IsProbe: true}) == nil &&
		gob.NewDecoder(socket).Decode(&reply) == nil && reply.IsProbe
}

// answerProbe replies to IsAddressServed, and returns the error that ends the connection.
func (c *connection) answerProbe() error {
	return errors.Join(errProbed, c.encoder.Encode(frame{IsProbe: true}), c.writer.Flush())
}
