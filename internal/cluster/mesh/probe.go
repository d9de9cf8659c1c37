package mesh

import (
	"crypto/tls"
	"net"
)

// IsAddressServed reports whether a process with a certificate that tlsConfig trusts accepts connections at address.
// It blocks for at most connectTimeout.
func IsAddressServed(address string, tlsConfig *tls.Config) bool {
	socket, err := tls.DialWithDialer(&net.Dialer{Timeout: connectTimeout}, "tcp", address, tlsConfig)
	if err != nil {
		return false
	}
	_ = socket.Close() // The handshake is the whole answer.
	return true
}
