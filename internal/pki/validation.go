package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"regexp"

	"github.com/curvato/steadycall/internal/ops/config"
)

// pemBoundary matches each line that is meant to begin or end a block, unless it is a comment.
var pemBoundary = regexp.MustCompile(`(?m)^[^#\n]*-----(BEGIN|END) `)

// readAuthorityFile requires every PEM block at path to be a certificate, as etcd does. A CertPool
// skips the others, so a damaged new authority would show only when its first certificate is refused.
func readAuthorityFile(path string) (authorities []*x509.Certificate, err error) {
	content, err := config.ReadSecret(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if authorities = append(authorities, authority); err != nil {
			return nil, fmt.Errorf("%s: PEM block %d, of type %q, is not a valid certificate: %w", path, len(authorities), block.Type, err)
		}
	}
	if boundaryCount := len(pemBoundary.FindAll(content, -1)); boundaryCount != 2*len(authorities) {
		return nil, fmt.Errorf("%s has a malformed PEM block: it has %d BEGIN and END lines, expected %d for its readable blocks", path, boundaryCount, 2*len(authorities))
	}
	return authorities, nil
}

// checkChain parses every certificate that a handshake sends. tls.X509KeyPair parses only the first, and a peer all.
func checkChain(chain tls.Certificate) error {
	for index, encoded := range chain.Certificate {
		if _, err := x509.ParseCertificate(encoded); err != nil {
			return fmt.Errorf("certificate %d of the chain is not valid: %w", index+1, err)
		}
	}
	return nil
}
