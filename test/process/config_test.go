package process

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

// operatorSecrets is a directory with an operator's own authority, whose files have a byte order mark and CRLF.
type operatorSecrets struct {
	t         *testing.T
	directory string
	key       *ecdsa.PrivateKey
	authority *x509.Certificate
}

func newOperatorSecrets(t *testing.T) *operatorSecrets {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	s := &operatorSecrets{t: t, directory: t.TempDir(), key: key, authority: &x509.Certificate{
		Subject: pkix.Name{CommonName: "authority"}, NotAfter: time.Now().Add(time.Hour).Truncate(time.Second),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	}}
	s.writeCertificate("ca", s.authority)
	for _, role := range config.Roles {
		s.issueCertificate(string(role), func(c *x509.Certificate) { c.DNSNames = append(c.DNSNames, pki.GetRoleHostname(role)) })
	}
	requireNoError(t, pki.GenerateSecretFile(s.getPath("token.key")))
	return s
}

func (s *operatorSecrets) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *operatorSecrets) writeCertificate(name string, template *x509.Certificate) {
	certificate, err := x509.CreateCertificate(rand.Reader, template, s.authority, s.key.Public(), s.key)
	requireNoError(s.t, err)
	key, err := x509.MarshalPKCS8PrivateKey(s.key)
	requireNoError(s.t, err)
	for extension, block := range map[string]*pem.Block{".crt": {Type: "CERTIFICATE", Bytes: certificate}, ".key": {Type: "PRIVATE KEY", Bytes: key}} {
		text := "\ufeff" + strings.ReplaceAll(string(pem.EncodeToMemory(block)), "\n", "\r\n")
		requireNoError(s.t, os.WriteFile(s.getPath(name+extension), []byte(text), 0o600))
	}
}

func (s *operatorSecrets) issueCertificate(name string, change func(*x509.Certificate)) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(24 * time.Hour), DNSNames: []string{"steadycall.internal"},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	change(template)
	s.writeCertificate(name, template)
}

func (s *operatorSecrets) getArguments(role string, flags ...string) []string {
	return slices.Concat([]string{
		"config", role, "--node.ip=127.0.0.1", "--store.endpoints=127.0.0.1:7870",
		"--secrets.tls-directory=" + s.directory, "--secrets.token-key-files=" + s.getPath("token.key"),
	}, flags)
}

func TestConfigRefusesWhatTheRoleWouldFailOn(t *testing.T) {
	s := newOperatorSecrets(t)
	s.issueCertificate("public", func(c *x509.Certificate) { c.DNSNames = []string{"node.example.com"} })
	s.issueCertificate("expired", func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Hour) })
	getTLSFlags := func(role, name, host string) []string {
		flags := []string{"--" + role + ".tls-cert-file=" + s.getPath(name+".crt"), "--" + role + ".tls-key-file=" + s.getPath(name+".key")}
		if role == "sfu" {
			flags = append(flags, "--sfu.tls-listen=:443", "--sfu.tls-advertise="+host+":443")
		}
		return flags
	}
	for _, role := range []string{"gateway", "sfu"} {
		if output, err := runCommand(s.getArguments(role, getTLSFlags(role, "public", "node.example.com")...)...); err != nil {
			t.Errorf("%s refused valid settings: %s", role, output)
		}
		expectCommandFailure(t, "absent.crt", s.getArguments(role, getTLSFlags(role, "absent", "node.example.com")...)...)
		expectCommandFailure(t, "has expired", s.getArguments(role, getTLSFlags(role, "expired", "node.example.com")...)...)
		expectCommandFailure(t, "external etcd", s.getArguments(role, "--store.external-ca-file=a", "--store.external-cert-file=b", "--store.external-key-file=c")...)
	}
	expectCommandFailure(t, "not other.example.com", s.getArguments("sfu", getTLSFlags("sfu", "public", "other.example.com")...)...)
	expectCommandFailure(t, "webhook.secret_file", s.getArguments("sfu", "--webhook.url=http://127.0.0.1/", "--webhook.secret-file="+s.getPath("absent"))...)
	var addressFlags []string
	for index := range 9 {
		addressFlags = append(addressFlags, fmt.Sprintf("--sfu.media-advertise=127.0.0.1:%d", 7000+index))
	}
	expectCommandFailure(t, "18 candidates", s.getArguments("sfu", addressFlags...)...)

	s.issueCertificate("sfu", func(c *x509.Certificate) { c.DNSNames = []string{"sfu.steadycall.internal"} })
	expectCommandFailure(t, "not steadycall.internal", s.getArguments("sfu")...)
	s.issueCertificate("sfu", func(c *x509.Certificate) {
		c.DNSNames, c.ExtKeyUsage = append(c.DNSNames, "sfu.steadycall.internal"), c.ExtKeyUsage[:1]
	})
	expectCommandFailure(t, "incompatible key usage", s.getArguments("sfu")...)
}

func TestConfigRefusesADamagedCertificateAfterAValidOne(t *testing.T) {
	s := newOperatorSecrets(t)
	s.issueCertificate("public", func(*x509.Certificate) {})
	readFile := func(name string) string {
		content, err := os.ReadFile(s.getPath(name))
		requireNoError(t, err)
		return string(content)
	}
	// appendText returns the function that restores the file.
	appendText := func(name, text string) func() {
		original := readFile(name)
		requireNoError(t, os.WriteFile(s.getPath(name), []byte(original+text), 0o600))
		return func() { requireNoError(t, os.WriteFile(s.getPath(name), []byte(original), 0o600)) }
	}
	intact := strings.TrimPrefix(readFile("ca.crt"), "\ufeff")
	lines := strings.SplitAfter(intact, "\n")
	withoutLine, key := strings.Replace(intact, lines[2], "", 1), strings.TrimPrefix(readFile("ca.key"), "\ufeff")
	for _, role := range []string{"store", "gateway", "sfu"} {
		arguments := s.getArguments(role, "--store.data-directory="+s.getPath("data"))
		for _, damaged := range []string{withoutLine, key, "\ufeff" + intact, lines[0] + lines[1], strings.TrimPrefix(intact, lines[0])} {
			restoreFile := appendText("ca.crt", damaged)
			expectCommandFailure(t, s.getPath("ca.crt"), arguments...)
			restoreFile()
		}
		restoreFile := appendText(role+".crt", withoutLine)
		expectCommandFailure(t, role+".crt: certificate 2 of the chain", arguments...)
		restoreFile()

		restoreFile = appendText("ca.crt", "subject=CN = next\n"+intact+"# "+strings.Join(lines, "# "))
		if output, err := runCommand(arguments...); err != nil {
			t.Errorf("%s refused two authorities with comments: %s", role, output)
		}
		restoreFile()
	}
	appendText("public.crt", withoutLine)
	expectCommandFailure(t, "certificate 2 of the chain",
		s.getArguments("gateway", "--gateway.tls-cert-file="+s.getPath("public.crt"), "--gateway.tls-key-file="+s.getPath("public.key"))...)
}

func TestConfigRefusesAHostThatCannotBeResolved(t *testing.T) {
	s := newOperatorSecrets(t)
	expectCommandFailure(t, `gateway.listen has "*:7880"`, s.getArguments("gateway", "--gateway.listen=*:7880")...)
	for _, address := range []string{":7880", "[::]:7880", "[fe80::1%eth0]:7880", "gateway_1.example-a.com.:7880"} {
		if output, err := runCommand(s.getArguments("gateway", "--gateway.listen="+address)...); err != nil {
			t.Errorf("gateway.listen %q was refused: %s", address, output)
		}
	}
}

func TestCertificateExpiresWithItsAuthority(t *testing.T) {
	s := newOperatorSecrets(t)
	identity, err := pki.LoadRoleIdentity(s.directory, config.RoleSFU)
	requireNoError(t, err)
	if actual := identity.GetExpiry(); !actual.Equal(s.authority.NotAfter) {
		t.Errorf("expected %v, actual %v", s.authority.NotAfter, actual)
	}
}

func TestExternalStoreCertificateExpiresWithItsAuthority(t *testing.T) {
	s, external := newOperatorSecrets(t), newOperatorSecrets(t)
	var settings config.Config
	settings.Store.ExternalCAFile, settings.Store.ExternalCertFile, settings.Store.ExternalKeyFile = external.getPath("ca.crt"), external.getPath("sfu.crt"), external.getPath("sfu.key")
	if _, actual, err := pki.LoadStoreClientTLSConfig(&settings, config.RoleSFU); err != nil || !actual.Equal(external.authority.NotAfter) {
		t.Errorf("expected %v, actual %v with error %v", external.authority.NotAfter, actual, err)
	}
	external.issueCertificate("sfu", func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Hour) })
	expectCommandFailure(t, "has expired", s.getArguments("sfu", "--store.external-ca-file="+external.getPath("ca.crt"),
		"--store.external-cert-file="+external.getPath("sfu.crt"), "--store.external-key-file="+external.getPath("sfu.key"))...)
}

func TestPrintedConfigurationLoadsFromAnotherDirectory(t *testing.T) {
	s := newOperatorSecrets(t)
	text := "node: {ip: 127.0.0.1}\nstore: {endpoints: ['127.0.0.1:7870']}\nsfu: {workers: 3}\nsecrets: {tls_directory: ., token_key_files: [token.key]}\n"
	requireNoError(t, os.WriteFile(s.getPath("steadycall.yaml"), []byte(text), 0o600))
	command := exec.Command(executable, "config", "-c", "steadycall.yaml")
	command.Dir, command.Env = s.directory, []string{"STEADYCALL_SFU_WORKERS=", "STEADYCALL_LOG_LEVEL="}
	printed, err := command.CombinedOutput()
	if err != nil || !strings.Contains(string(printed), "workers: 3") {
		t.Fatalf("expected empty variables to change nothing, actual %v and %s", err, printed)
	}
	path := filepath.Join(t.TempDir(), "saved.yaml")
	requireNoError(t, os.WriteFile(path, printed, 0o600))
	if output, err := runCommand("config", "sfu", "-c", path); err != nil {
		t.Errorf("the saved configuration was refused: %s", output)
	}
}
