// Package dtls implements secure.Suite with pion/dtls. Each handshake runs on
// its own goroutines, so that public-key operations never delay an event loop.
package dtls

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"

	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/srtp"
)

// Certificate is a self-signed ECDSA identity. Suites may share one. Peers
// check only its fingerprint, not its validity period.
type Certificate struct {
	keyPair     tls.Certificate
	fingerprint string
}

// NewCertificate generates a Certificate.
func NewCertificate() (*Certificate, error) {
	keyPair, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("generate DTLS certificate: %w", err)
	}
	return &Certificate{keyPair, computeFingerprint(keyPair.Certificate[0])}, nil
}

// GetFingerprint returns the fingerprint as in SDP.
func (c *Certificate) GetFingerprint() string { return c.fingerprint }

func computeFingerprint(certificateDER []byte) string {
	return secure.FormatFingerprint(sha256.Sum256(certificateDER))
}

type suite struct {
	*Certificate
	post func(callback func())
}

// NewSuite returns the Suite of one event loop. post runs a callback on that
// loop; it is called from other goroutines and must not block.
func NewSuite(certificate *Certificate, post func(callback func())) secure.Suite {
	return &suite{certificate, post}
}

func (*suite) NewCipher(config secure.CipherConfig) (secure.Cipher, error) {
	return srtp.NewCipher(config)
}
