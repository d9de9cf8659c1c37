package pki

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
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
	expiry      time.Time
}

// LoadIdentity reads files.
func LoadIdentity(files Files) (*Identity, error) {
	certificate, err := loadKeyPair(files.Certificate, files.Key)
	if err != nil {
		return nil, err
	}
	if err := checkChain(certificate); err != nil {
		return nil, fmt.Errorf("%s: %w", files.Certificate, err)
	}
	content, err := config.ReadSecret(files.CA)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", files.CA)
	}
	return &Identity{Files: files, certificate: certificate, authorities: authorities, expiry: certificate.Leaf.NotAfter}, nil
}

// LoadRoleIdentity reads the files of role in directory, and checks that the
// other processes will accept them.
func LoadRoleIdentity(directory string, role config.Role) (*Identity, error) {
	identity, err := LoadIdentity(GetFiles(directory, role))
	if err == nil {
		_, err = readAuthorityFile(identity.Files.CA)
	}
	if err != nil {
		return nil, fmt.Errorf("secrets.tls_directory: %w", err)
	}
	for _, options := range []x509.VerifyOptions{
		{DNSName: GetRoleHostname(role)}, {DNSName: clusterHostname}, {KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}},
	} {
		options.Roots = identity.authorities
		chains, err := identity.certificate.Leaf.Verify(options)
		if err != nil {
			return nil, fmt.Errorf("secrets.tls_directory: verify %s against %s, for server and client authentication: %w", identity.Files.Certificate, identity.Files.CA, err)
		}
		var expiries []time.Time
		for _, chain := range chains {
			expiries = append(expiries, getChainExpiry(chain))
		}
		identity.expiry = slices.MaxFunc(expiries, time.Time.Compare)
	}
	return identity, nil
}

func getChainExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, compareExpiries).NotAfter
}

func compareExpiries(first, second *x509.Certificate) int {
	return first.NotAfter.Compare(second.NotAfter)
}

// GetExpiry returns the end of the certificate's validity. For a role's identity, that includes its authority's.
func (i *Identity) GetExpiry() time.Time { return i.expiry }

// GetIssueTime returns the start of the certificate's validity.
func (i *Identity) GetIssueTime() time.Time { return i.certificate.Leaf.NotBefore }

// DeriveSecret returns a secret for purpose that only the holders of the certificate's private key can compute.
func (i *Identity) DeriveSecret(purpose string) (secret [sha256.Size]byte, err error) {
	derived, err := x509.MarshalPKCS8PrivateKey(i.certificate.PrivateKey)
	if err == nil {
		derived, err = hkdf.Key(sha256.New, derived, nil, purpose, len(secret))
	}
	if err != nil {
		return secret, fmt.Errorf("derive a secret from %s: %w", i.Files.Key, err)
	}
	return [sha256.Size]byte(derived), nil
}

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

// LoadStoreClientTLSConfig returns the configuration with which role connects to store.endpoints, and when that expires.
func LoadStoreClientTLSConfig(settings *config.Config, role config.Role) (*tls.Config, time.Time, error) {
	store := &settings.Store
	if store.ExternalCAFile == "" {
		identity, err := LoadRoleIdentity(settings.Secrets.TLSDirectory, role)
		if err != nil {
			return nil, time.Time{}, err
		}
		return identity.NewStoreTLSConfig(), identity.expiry, nil
	}
	external, err := loadExternalIdentity(Files{CA: store.ExternalCAFile, Certificate: store.ExternalCertFile, Key: store.ExternalKeyFile})
	if err != nil {
		return nil, time.Time{}, fmt.Errorf("external etcd cluster: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{external.certificate}, RootCAs: external.authorities}, external.expiry, nil
}

// loadExternalIdentity dates the identity by the authorities that have signed it. The cluster may trust another for its
// clients than files.CA, whose last expiry then counts.
func loadExternalIdentity(files Files) (*Identity, error) {
	identity, err := LoadIdentity(files)
	if err != nil {
		return nil, err
	}
	authorities, err := readAuthorityFile(files.CA)
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(identity.certificate.Certificate...))
	if err != nil {
		return nil, err
	}
	isUnrelated := func(authority *x509.Certificate) bool {
		return chain[len(chain)-1].CheckSignatureFrom(authority) != nil
	}
	if signers := slices.DeleteFunc(slices.Clone(authorities), isUnrelated); len(signers) > 0 {
		authorities = signers
	}
	identity.expiry = getChainExpiry(append(chain, slices.MaxFunc(authorities, compareExpiries)))
	if time.Now().After(identity.expiry) {
		return nil, fmt.Errorf("%s or its authority in %s has expired at %s", files.Certificate, files.CA, identity.expiry.Format(time.RFC3339))
	}
	return identity, nil
}

// LoadPublicTLSConfig returns the configuration of a listener for clients, or nil if certificateFile is empty.
func LoadPublicTLSConfig(certificateFile, keyFile string) (*tls.Config, error) {
	if certificateFile == "" {
		return nil, nil
	}
	certificate, err := loadKeyPair(certificateFile, keyFile)
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, err
}

// CheckPublicCertificate reports why clients would refuse the certificate of tlsConfig, which may be nil. An empty host is not checked.
func CheckPublicCertificate(tlsConfig *tls.Config, host string, now time.Time) error {
	if tlsConfig == nil {
		return nil
	}
	if err := checkChain(tlsConfig.Certificates[0]); err != nil {
		return err
	}
	leaf := tlsConfig.Certificates[0].Leaf
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("certificate has expired or is not yet valid: it is valid from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	if host == "" {
		return nil
	}
	return leaf.VerifyHostname(host)
}

func loadKeyPair(certificateFile, keyFile string) (certificate tls.Certificate, err error) {
	certificateText, certificateErr := config.ReadSecret(certificateFile)
	keyText, keyErr := config.ReadSecret(keyFile)
	if err = cmp.Or(certificateErr, keyErr); err == nil {
		certificate, err = tls.X509KeyPair(certificateText, keyText)
	}
	if err != nil {
		err = fmt.Errorf("load certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	return certificate, err
}
