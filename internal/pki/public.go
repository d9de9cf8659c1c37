package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
)

// PublicCertificate is the certificate that a gateway or node shows to clients. The zero value means that it has none.
type PublicCertificate struct {
	// TLSConfig configures the listener.
	TLSConfig *tls.Config
	// NotBefore and NotAfter bound the period in which clients accept the certificate.
	NotBefore, NotAfter time.Time
	// source names the key and the file, for errors.
	source string
}

// LoadPublicCertificate reads the public certificate of role, and checks it against its key and its advertised name.
func LoadPublicCertificate(settings *config.Config, role config.Role) (PublicCertificate, error) {
	var certificateFile, keyFile, hostname string
	switch role {
	case config.RoleGateway:
		certificateFile, keyFile = settings.Gateway.TLSCertFile, settings.Gateway.TLSKeyFile
	case config.RoleSFU:
		certificateFile, keyFile = settings.SFU.TLSCertFile, settings.SFU.TLSKeyFile
		hostname, _, _ = net.SplitHostPort(settings.SFU.TLSAdvertise) // Validate has checked it.
	case config.RoleStore:
	}
	if certificateFile == "" {
		return PublicCertificate{}, nil
	}
	source := fmt.Sprintf("%s.tls_cert_file %s", role, certificateFile)
	certificate, err := loadKeyPair(certificateFile, keyFile)
	if err != nil {
		return PublicCertificate{}, fmt.Errorf("%s.tls_cert_file: %w", role, err)
	}
	if err := verifyHostname(certificate.Leaf, hostname); err != nil {
		return PublicCertificate{}, fmt.Errorf("%s does not match sfu.tls_advertise: %w", source, err)
	}
	return PublicCertificate{
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}},
		NotBefore: certificate.Leaf.NotBefore, NotAfter: certificate.Leaf.NotAfter, source: source,
	}, nil
}

func verifyHostname(certificate *x509.Certificate, hostname string) error {
	if hostname == "" {
		return nil
	}
	return certificate.VerifyHostname(hostname)
}

// CheckValidity returns an error if clients refuse the certificate at now because of its dates.
func (c PublicCertificate) CheckValidity(now time.Time) error {
	switch {
	case c.TLSConfig == nil:
	case now.After(c.NotAfter):
		return fmt.Errorf("%s expired at %s", c.source, c.NotAfter.Format(time.RFC3339))
	case now.Before(c.NotBefore):
		return fmt.Errorf("%s is not valid until %s", c.source, c.NotBefore.Format(time.RFC3339))
	}
	return nil
}
