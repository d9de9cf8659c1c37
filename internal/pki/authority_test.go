package pki

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/ops/config"
)

func generateDirectory(t *testing.T) string {
	t.Helper()
	secrets, err := GenerateClusterSecrets(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return secrets.TLSDirectory
}

func TestGeneratedSecretsArePrivateAndNeverReplaced(t *testing.T) {
	directory := generateDirectory(t)
	if _, err := GenerateClusterSecrets(directory); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second generation: expected %v, actual %v", fs.ErrExist, err)
	}
	for _, role := range config.Roles {
		identity, err := LoadRoleIdentity(directory, role)
		if err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(identity.Files.Key); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: expected mode 0600, actual %v, error %v", identity.Files.Key, info, err)
		}
	}
}

func TestCertificateOfAnotherClusterOrRoleIsRefused(t *testing.T) {
	for expectedText, selectSource := range map[string]func(directory string) Files{
		"unknown authority":             func(string) Files { return GetFiles(generateDirectory(t), config.RoleStore) },
		"not store.steadycall.internal": func(directory string) Files { return GetFiles(directory, config.RoleGateway) },
	} {
		directory := generateDirectory(t)
		source, target := selectSource(directory), GetFiles(directory, config.RoleStore)
		if err := errors.Join(os.Rename(source.Certificate, target.Certificate), os.Rename(source.Key, target.Key)); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadRoleIdentity(directory, config.RoleStore); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("expected an error with %q, actual %v", expectedText, err)
		}
	}
}
