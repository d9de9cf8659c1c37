package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

func TestMonitoringPortFollowsAKeyRotation(t *testing.T) {
	t.Chdir(t.TempDir())
	keygen := newKeygenCommand()
	keygen.SetArgs([]string{"secrets"})
	if err := errors.Join(keygen.Execute(), pki.GenerateSecretFile("secrets/token-2.key")); err != nil {
		t.Fatal(err)
	}
	tokens := map[string]string{}
	configureKey := func(name string) {
		path := filepath.Join("secrets", name+".key")
		text := fmt.Sprintf("node: {ip: 127.0.0.1}\nstore: {endpoints: ['127.0.0.1:7870']}\nsecrets: {tls_directory: secrets, token_key_files: [%s]}\n", path)
		if err := os.WriteFile("steadycall.yaml", []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if keyring, err := (&config.Secrets{TokenKeyFiles: []string{path}}).LoadKeyring(); err == nil {
			tokens[name] = keyring.SignAdminToken("operator", time.Now().Add(time.Hour))
		}
	}
	configureKey("token-1")
	source := addConfigFlags(&cobra.Command{})
	source.path = "steadycall.yaml"
	process, err := source.loadProcess(config.RoleSFU)
	if err != nil {
		t.Fatal(err)
	}
	for _, configured := range []string{"token-1", "token-2", "absent"} {
		configureKey(configured)
		for name, token := range tokens {
			if _, refusal := process.VerifyAdminToken(token, time.Now()); (refusal == nil) != (name == configured) {
				t.Errorf("with the key %s, a token of %s has the refusal %v", configured, name, refusal)
			}
		}
	}
}
