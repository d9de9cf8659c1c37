package process

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

// callFixture is a cluster that a test uses as a participant and as an operator.
type callFixture struct {
	*devcluster.Cluster
	t testing.TB
}

func startCallFixture(t *testing.T, settings map[string]string) callFixture {
	t.Helper()
	return callFixture{startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 3, Settings: settings}), t}
}

func (f callFixture) connect(keyring *protocol.Keyring, room, identity string) (*client.Room, error) {
	claims := protocol.AccessClaims{Room: room, Identity: identity, Rights: protocol.Rights{CanPublish: true, CanSubscribe: true}}
	token, err := keyring.SignAccessToken(claims, time.Now().Add(time.Hour))
	requireNoError(f.t, err)
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	joined, err := client.Connect(ctx, client.Options{URLs: f.GatewayURLs, Token: token, Publishing: protocol.Publishing{Microphone: true}})
	if err == nil {
		f.t.Cleanup(joined.Close)
	}
	return joined, err
}

func (f callFixture) joinRoom(room, identity string) *client.Room {
	f.t.Helper()
	joined, err := f.connect(f.Keyring, room, identity)
	requireNoError(f.t, err)
	return joined
}

func (f callFixture) getAdminArguments(arguments ...string) []string {
	return slices.Concat([]string{"admin"}, arguments, []string{"--url", f.GatewayURLs[1], "--secrets.token-key-files", f.TokenKeyFile})
}

func (f callFixture) runAdmin(arguments ...string) string {
	f.t.Helper()
	output, err := runCommand(f.getAdminArguments(arguments...)...)
	if err != nil {
		f.t.Fatalf("admin %q: %v: %s", arguments, err, output)
	}
	return output
}

func queryAdmin[Reply any](f callFixture, arguments ...string) (reply Reply) {
	f.t.Helper()
	requireNoError(f.t, json.Unmarshal([]byte(f.runAdmin(append(arguments, "--json")...)), &reply))
	return reply
}
