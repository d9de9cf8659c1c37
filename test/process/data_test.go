package process

import (
	"slices"
	"testing"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
)

func TestUnreliableDataContinuesWhileReliableDataWaitsForTheStore(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 1, SFUCount: 1})
	sender, receiver := connectMember(t, cluster, "ada"), connectMember(t, cluster, "bob")
	hasReceived := func(isUnreliable bool) bool {
		return slices.ContainsFunc(getMemberEvents[client.DataReceived](receiver), func(event client.DataReceived) bool {
			return bool(event.Data.IsUnreliable) == isUnreliable
		})
	}
	store := cluster.GetProcesses(config.RoleStore)[0]
	store.Kill()
	requireNoError(t, sender.SendData("chat", "hello"))
	waitUntil(t, "an unreliable message", func() bool {
		requireNoError(t, sender.SendUnreliableData("reaction", "👍"))
		return hasReceived(true)
	})
	if hasReceived(false) {
		t.Fatal("a reliable message arrived while the store was down")
	}
	restartProcesses(t, store)
	waitUntil(t, "the reliable message", func() bool { return hasReceived(false) })
	if gaps := getMemberEvents[client.DataLost](receiver); len(gaps) > 0 {
		t.Errorf("the receiver was told of %d gaps, expected 0", len(gaps))
	}
}
