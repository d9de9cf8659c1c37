package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
)

func writeFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func loadText(t *testing.T, content string, environment ...string) (*Config, error) {
	t.Helper()
	return NewLoader().Load(writeFile(t, "steadycall.yaml", content), environment)
}

func checkError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("expected an error with %q, actual %v", expectedText, err)
	}
}

func TestFlagsOverrideEnvironmentOverridesFile(t *testing.T) {
	path := writeFile(t, "steadycall.yaml", `
node: {name: file, zone: file, ip: 192.0.2.1}
secrets: {tls_directory: tls}
store: {endpoints: [file:1, file:2]}
`)
	loader, flags := NewLoader(), pflag.NewFlagSet("test", pflag.ContinueOnError)
	loader.AddFlags(flags)
	if err := flags.Parse([]string{"--node.name=flag", "--sfu.max-participants=7"}); err != nil {
		t.Fatal(err)
	}
	config, err := loader.Load(path, []string{"STEADYCALL_NODE_NAME=variable", "STEADYCALL_NODE_ZONE=variable", "STEADYCALL_STORE_ENDPOINTS=a:1, b:2", "STEADYCALL_CONFIG=x"})
	if err != nil {
		t.Fatal(err)
	}
	expected := []any{Node{Name: "flag", Zone: "variable", IP: "192.0.2.1"}, 7, []string{"a:1", "b:2"}, filepath.Join(filepath.Dir(path), "tls"), []string{"192.0.2.1:7890"}}
	actual := []any{config.Node, config.SFU.MaxParticipants, config.Store.Endpoints, config.Secrets.TLSDirectory, config.SFU.MediaAdvertise}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestEquivalentSpellingsReadAlike(t *testing.T) {
	for _, content := range []string{
		"sfu:\n  media_tcp: false\n  max_participants: 1000\nlog:\n  level: warn\n",
		"\ufeffSFU:\r\n  Media_TCP: False\r\n  MAX-PARTICIPANTS: '1000'\r\nlog:\r\n  level: WARN\r\n",
		"---\nsfu: {media_tcp: no, max_participants: 01000, workers: }\nnode:\n---\nlog: {level: ' warn '}\n",
	} {
		config, err := loadText(t, content)
		if err != nil || config.SFU.IsTCPEnabled || config.SFU.MaxParticipants != 1000 || config.Log.Level != "warn" {
			t.Errorf("file %q: actual %+v, error %v", content, config, err)
		}
	}
}

func TestErrorsNameTheKeyAndLine(t *testing.T) {
	for content, expectedText := range map[string]string{
		"sfu:\n  workers: 1\n  wrokers: 2\n":     `line 3: unknown key "sfu.wrokers"`,
		"\nsuf:\n  workers: 1\n":                 `line 2: unknown key "suf"`,
		"sfu:\n  workers: 1\n  Workers: 2\n":     `line 3: key "sfu.workers" is already set on line 2`,
		"sfu:\n  workers: many\n":                `line 2: sfu.workers is "many", expected a whole number`,
		"sfu:\n  workers: [1]\n":                 "line 2: sfu.workers is a list or a mapping",
		"sfu: 3\n":                               "line 1: section sfu",
		"sfu:\n\tworkers: 1\n":                   "line 2",
		"sfu: {workers: -1}":                     "sfu.workers is -1",
		"sfu: {max_egress_mbps: NaN}":            "sfu.max_egress_mbps is NaN",
		"gateway: {listen: 8080}":                `gateway.listen has "8080"`,
		"gateway: {tls_key_file: k}":             "must be set together",
		"store: {endpoints: ['https://a:2379']}": `store.endpoints has "https://a:2379"`,
		"store: {endpoints: [a:1, a:1]}":         `lists "a:1" twice`,
		"webhook: {url: hook, secret_file: s}":   `webhook.url is "hook"`,
	} {
		_, err := loadText(t, content)
		checkError(t, err, expectedText)
	}
	_, err := loadText(t, "", "STEADYCALL_SFU_WROKERS=1")
	checkError(t, err, `STEADYCALL_SFU_WROKERS: unknown key "sfu.wrokers"`)
}

func TestVariableOfAKeyInNoKnownSectionIsRefused(t *testing.T) {
	for name, expected := range map[string]string{
		"EXPECTS_DATA": "STORE_EXPECTS_DATA", "STORAGE_EXPECTS_DATA": "STORE_EXPECTS_DATA", "ZONE": "NODE_ZONE", "WEBHOOKS_URL": "WEBHOOK_URL",
	} {
		_, err := loadText(t, "", EnvironmentPrefix+name+"=1")
		checkError(t, err, EnvironmentPrefix+name+" names no section; expected "+EnvironmentPrefix+expected)
	}
	if _, err := loadText(t, "", "STEADYCALL_URL=x", "STEADYCALL_CONFIG=x", "STEADYCALL_ADMIN_TOKEN=x", "STEADYCALL_SERVICE_HOST=x"); err != nil {
		t.Errorf("variables that are no keys: expected no error, actual %v", err)
	}
}

func TestNoRoleIsValidWithoutSecretsOrAddress(t *testing.T) {
	config, err := loadText(t, "store: {endpoints: [a:1]}")
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range Roles {
		for _, expectedText := range []string{"secrets.tls_directory is required", "secrets.token_key_files is required", "node.ip is required"} {
			checkError(t, config.Validate(role), expectedText)
		}
	}
}

func TestStoreMemberNeedsItsNextTwoPorts(t *testing.T) {
	for _, variable := range []string{"STORE_LISTEN=:%d", "STORE_ENDPOINTS=10.0.0.11:7870,10.0.0.12:%d"} {
		for port, isValid := range map[int]bool{65533: true, 65534: false} {
			setting := "STEADYCALL_" + fmt.Sprintf(variable, port)
			config, err := NewLoader().Load("../../../deploy/steadycall.yaml", []string{"STEADYCALL_NODE_IP=10.0.0.11", "STEADYCALL_STORE_ADVERTISE=10.0.0.11:7870", setting})
			if err != nil {
				t.Fatal(err)
			}
			if err := config.Validate(RoleStore); (err == nil) != isValid {
				t.Errorf("%s: expected valid %v, actual error %v", setting, isValid, err)
			}
		}
	}
}

func TestKeyFileIgnoresByteOrderMarkAndLineEnding(t *testing.T) {
	secret := strings.Repeat("s", 32)
	var tokens []string
	for _, content := range []string{secret, "\ufeff" + secret + "\r\n"} {
		keyring, err := (&Secrets{TokenKeyFiles: []string{writeFile(t, "a.key", content)}}).LoadKeyring()
		if err != nil {
			t.Fatal(err)
		}
		tokens = append(tokens, keyring.SignAdminToken("admin", time.Unix(0, 0)))
	}
	if tokens[0] != tokens[1] {
		t.Errorf("expected equal tokens, actual %q", tokens)
	}
}

func TestExampleFileIsValidAndMentionsEveryKey(t *testing.T) {
	const path = "../../../deploy/steadycall.yaml"
	loader := NewLoader()
	config, err := loader.Load(path, []string{"STEADYCALL_NODE_IP=10.0.0.11"})
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range Roles {
		if err := config.Validate(role); err != nil {
			t.Errorf("role %s: %v", role, err)
		}
	}
	content, _ := os.ReadFile(path)
	loader.settings.VisitAll(func(setting *pflag.Flag) {
		if _, field, _ := strings.Cut(getKey(setting), "."); !slices.Contains(strings.Fields(string(content)), field+":") {
			t.Errorf("%s lacks the key %s", path, getKey(setting))
		}
	})
}

// Whatever a file sets, the printed configuration reads back as the same one.
func FuzzApplyFile(f *testing.F) {
	f.Add([]byte("node: {name: 'a: #b', zone: '007'}\nstore:\n  endpoints: [a:1, '[::1]:2']\nsfu: {workers: 3, media_tcp: off, max_egress_mbps: 0.5}"))
	f.Add([]byte("node: &a {name: &b x, zone: *b}\nlog: *a"))
	f.Fuzz(func(t *testing.T, content []byte) {
		first, second := NewLoader(), NewLoader()
		if first.applyFile("/steadycall.yaml", content) != nil {
			return
		}
		var expected, actual bytes.Buffer
		if err := errors.Join(first.WriteYAML(&expected), second.applyFile("/steadycall.yaml", expected.Bytes()), second.WriteYAML(&actual)); err != nil {
			t.Fatal(err)
		}
		if actual.String() != expected.String() {
			t.Errorf("expected\n%s\nactual\n%s", &expected, &actual)
		}
	})
}
