package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"time"

	"github.com/curvato/steadycall/internal/config"
)

// clusterHostname is in the certificate of every role. It is never resolved.
const clusterHostname = "steadycall.internal"

// GetRoleHostname returns the name that only the certificates of role carry.
func GetRoleHostname(role config.Role) string { return string(role) + "." + clusterHostname }

// Files names the PEM files of an Identity.
type Files struct {
	CA, Certificate, Key string
}

// GetFiles returns the files of role in a secrets.tls_directory.
func GetFiles(directory string, role config.Role) Files {
	return Files{
		CA:          getCertificatePath(directory, authorityName),
		Certificate: getCertificatePath(directory, string(role)),
		Key:         getKeyPath(directory, string(role)),
	}
}

// Identity is the certificate of a process and the authorities that it trusts.
type Identity struct {
	Files       Files
	certificate tls.Certificate
	authorities *x509.CertPool
}

// LoadIdentity reads files.
func LoadIdentity(files Files) (*Identity, error) {
	certificate, err := loadKeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(files.CA)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", files.CA)
	}
	return &Identity{Files: files, certificate: certificate, authorities: authorities}, nil
}

// LoadRoleIdentity reads the files of role in directory, and checks that the
// other processes will accept them.
func LoadRoleIdentity(directory string, role config.Role) (*Identity, error) {
	identity, err := LoadIdentity(GetFiles(directory, role))
	if err != nil {
		return nil, fmt.Errorf("secrets.tls_directory: %w", err)
	}
	if _, err := identity.certificate.Leaf.Verify(x509.VerifyOptions{Roots: identity.authorities, DNSName: GetRoleHostname(role)}); err != nil {
		return nil, fmt.Errorf("secrets.tls_directory: verify %s against %s: %w", identity.Files.Certificate, identity.Files.CA, err)
	}
	return identity, nil
}

// GetExpiry returns the end of the certificate's validity.
func (i *Identity) GetExpiry() time.Time { return i.certificate.Leaf.NotAfter }

// NewTLSConfig returns the mutual TLS configuration for both ends of a
// connection between any two processes of the cluster.
func (i *Identity) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.certificate},
		RootCAs:      i.authorities,
		ClientCAs:    i.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   clusterHostname,
	}
}

// NewStoreTLSConfig returns the configuration of a connection to a store member.
func (i *Identity) NewStoreTLSConfig() *tls.Config {
	tlsConfig := i.NewTLSConfig()
	tlsConfig.ServerName = GetRoleHostname(config.RoleStore)
	return tlsConfig
}

// LoadStoreClientTLSConfig returns the configuration with which role connects to store.endpoints.
func LoadStoreClientTLSConfig(settings *config.Config, role config.Role) (*tls.Config, error) {
	store := &settings.Store
	if store.ExternalCAFile == "" {
		identity, err := LoadRoleIdentity(settings.Secrets.TLSDirectory, role)
		if err != nil {
			return nil, err
		}
		return identity.NewStoreTLSConfig(), nil
	}
	external, err := LoadIdentity(Files{CA: store.ExternalCAFile, Certificate: store.ExternalCertFile, Key: store.ExternalKeyFile})
	if err != nil {
		return nil, fmt.Errorf("external etcd cluster: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{external.certificate}, RootCAs: external.authorities}, nil
}

// LoadPublicTLSConfig returns the configuration of a listener for clients, or nil if certificateFile is empty.
func LoadPublicTLSConfig(certificateFile, keyFile string) (*tls.Config, error) {
	if certificateFile == "" {
		return nil, nil
	}
	certificate, err := loadKeyPair(certificateFile, keyFile)
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, err
}

func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		err = fmt.Errorf("load certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	return certificate, err
}
