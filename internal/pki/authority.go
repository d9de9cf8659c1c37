// Package pki generates and loads the secrets of a cluster. A private
// certificate authority issues one certificate for each role. A certificate
// names its role, not a host, so nodes may change addresses freely.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/fileutil"
	"github.com/curvato/steadycall/protocol"
)

const (
	authorityName = "ca"
	// validity is long because an expired certificate stops the cluster, and
	// nothing renews certificates automatically.
	validity = 10 * 365 * 24 * time.Hour
	// clockSkew backdates certificates for hosts whose clocks are behind.
	clockSkew = 24 * time.Hour
)

// Authority is a cluster's certificate authority.
type Authority struct {
	certificate tls.Certificate
}

// NewAuthority generates an Authority.
func NewAuthority() (*Authority, error) {
	certificate, err := generateCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Steadycall cluster CA"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
	return &Authority{certificate}, err
}

// WriteCertificate writes ca.crt to directory, which it creates if necessary.
// Like every function of this package, it refuses to replace a file.
func (a *Authority) WriteCertificate(directory string) error {
	return writeCertificate(directory, authorityName, a.certificate)
}

// IssueCertificate writes ROLE.crt and ROLE.key to directory.
func (a *Authority) IssueCertificate(directory string, role config.Role, commonName string) error {
	certificate, err := generateCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: commonName},
		DNSNames:    []string{GetRoleHostname(role), clusterHostname},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &a.certificate)
	if err != nil {
		return err
	}
	return errors.Join(writeCertificate(directory, string(role), certificate), writeKey(directory, string(role), certificate))
}

// GenerateClusterSecrets writes the certificates of every role and a token key to
// directory. The authority's key is not saved, so no further certificate can be issued.
// It writes nothing if one of the files exists.
func GenerateClusterSecrets(directory string) (config.Secrets, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return config.Secrets{}, err
	}
	secrets := config.Secrets{TLSDirectory: directory, TokenKeyFiles: []string{filepath.Join(directory, "token-1.key")}}
	paths := []string{getCertificatePath(directory, authorityName), secrets.TokenKeyFiles[0]}
	for _, role := range config.Roles {
		paths = append(paths, getCertificatePath(directory, string(role)), getKeyPath(directory, string(role)))
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return secrets, fmt.Errorf("%s: %w; nothing was written", path, os.ErrExist)
		}
	}
	authority, err := NewAuthority()
	if err != nil {
		return secrets, err
	}
	if err := authority.WriteCertificate(directory); err != nil {
		return secrets, err
	}
	for _, role := range config.Roles {
		if err := authority.IssueCertificate(directory, role, string(role)); err != nil {
			return secrets, err
		}
	}
	return secrets, GenerateSecretFile(secrets.TokenKeyFiles[0])
}

// GenerateSecretFile writes a random secret to path, as one line of text.
func GenerateSecretFile(path string) error {
	secret := make([]byte, protocol.MinSecretBytes)
	_, _ = rand.Read(secret) // Documented never to fail.
	return fileutil.WriteNewFile(path, []byte(hex.EncodeToString(secret)+"\n"), 0o600)
}

// generateCertificate signs a new key with issuer, or with that key if issuer is nil.
func generateCertificate(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkew), time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create certificate %q: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Leaf: leaf, PrivateKey: key}, err
}

func writeCertificate(directory, name string, certificate tls.Certificate) error {
	return fileutil.WriteNewFile(getCertificatePath(directory, name), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Leaf.Raw}), 0o644)
}

func writeKey(directory, name string, certificate tls.Certificate) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	return fileutil.WriteNewFile(getKeyPath(directory, name), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600)
}

func getCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }

func getKeyPath(directory, name string) string { return filepath.Join(directory, name+".key") }
