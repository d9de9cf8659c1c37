package process

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
)

// writeCertificate returns the path of a self-signed certificate for localhost, followed by its key.
func writeCertificate(t *testing.T, notBefore, notAfter time.Time) string {
	t.Helper()
	publicKey, key, keyErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotBefore: notBefore, NotAfter: notAfter}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	encodedKey, encodingErr := x509.MarshalPKCS8PrivateKey(key)
	content := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	path := filepath.Join(t.TempDir(), "public.pem")
	requireNoError(t, errors.Join(keyErr, certificateErr, encodingErr, os.WriteFile(path, content, 0o600)))
	return path
}

func TestPublicCertificateIsCheckedAndMonitored(t *testing.T) {
	t.Parallel()
	past, future := time.Unix(1e9, 0), time.Unix(4e9, 0)
	valid, expired := writeCertificate(t, past, future), writeCertificate(t, past, past)
	early := writeCertificate(t, future, future)
	cluster := startCluster(t, devcluster.Options{
		StoreCount: 1, SFUCount: 1, Settings: map[string]string{"sfu.tls_cert_file": expired, "sfu.tls_key_file": expired},
	})
	expectMetrics(t, cluster.Processes[1], "steadycall_public_certificate_expiry_timestamp_seconds 1e+09")

	settings, err := runCommand("keygen", t.TempDir())
	path := filepath.Join(t.TempDir(), "steadycall.yaml")
	requireNoError(t, errors.Join(err, os.WriteFile(path, []byte(settings), 0o600)))
	getArguments := func(role, certificateFile, keyFile string) []string {
		return []string{
			"config", role, "-c", path, "--sfu.tls-listen=127.0.0.1:8443", "--sfu.tls-advertise=localhost:8443",
			"--store.endpoints=127.0.0.1:7870", "--node.ip=127.0.0.1",
			"--" + role + ".tls-cert-file", certificateFile, "--" + role + ".tls-key-file", keyFile,
		}
	}
	for _, role := range []string{"gateway", "sfu"} {
		output, err := runCommand(getArguments(role, valid, valid)...)
		if err != nil {
			t.Fatalf("config %s with a valid certificate: %v: %s", role, err, output)
		}
		expectCommandFailure(t, "no such file", getArguments(role, valid+".missing", valid)...)
		expectCommandFailure(t, "does not match public key", getArguments(role, valid, expired)...)
		expectCommandFailure(t, "expired at 2001-09-09", getArguments(role, expired, expired)...)
		expectCommandFailure(t, "not valid until 2096-10-02", getArguments(role, early, early)...)
	}
	expectCommandFailure(t, "does not match sfu.tls_advertise",
		append(getArguments("sfu", valid, valid), "--sfu.tls-advertise=media.example:443")...)
}
