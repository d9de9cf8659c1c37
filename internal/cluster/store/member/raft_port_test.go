package member

import (
	"crypto/tls"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

func loadKeyPair(t *testing.T, directory string, role config.Role) *tls.Certificate {
	t.Helper()
	files := pki.GetFiles(directory, role)
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	requireNoError(t, err)
	return &certificate
}

func TestRaftPortAcceptsOnlyTheClustersStoreCertificate(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	runUntilReady(t, member)
	directory := filepath.Dir(member.config.Identity.Files.CA)
	otherSecrets, err := pki.GenerateClusterSecrets(filepath.Join(t.TempDir(), "secrets"))
	requireNoError(t, err)
	storeCertificate := loadKeyPair(t, directory, config.RoleStore)
	for name, test := range map[string]struct {
		certificate *tls.Certificate
		version     uint16
		isAccepted  bool
	}{
		"store":                    {storeCertificate, tls.VersionTLS13, true},
		"store with TLS 1.2":       {storeCertificate, tls.VersionTLS12, false},
		"store of another cluster": {loadKeyPair(t, otherSecrets.TLSDirectory, config.RoleStore), tls.VersionTLS13, false},
		"gateway":                  {loadKeyPair(t, directory, config.RoleGateway), tls.VersionTLS13, false},
		"no certificate":           {&tls.Certificate{}, tls.VersionTLS13, false},
	} {
		tlsConfig := member.config.Identity.NewStoreTLSConfig()
		tlsConfig.MinVersion, tlsConfig.MaxVersion = test.version, test.version
		tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return test.certificate, nil }
		client := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
		raftURL := getRaftURL(member.config.Address)
		response, err := client.RoundTrip(newGetRequest(t.Context(), t, raftURL.JoinPath("members").String()))
		if err == nil {
			requireNoError(t, response.Body.Close())
		}
		if isAccepted := err == nil; isAccepted != test.isAccepted {
			t.Errorf("%s: isAccepted is %t with error %v, expected %t", name, isAccepted, err, test.isAccepted)
		}
	}
}
