package control_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestMemberTimeoutsWaitAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	t.Run("without a store clock", func(t *testing.T) {
		t.Parallel()
		checkUpgradeGrace(t, 0, func(c *controltest.Cluster) {
			setFormat(t, c, schema.GetHeaderKey(room), 2)
			c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: schema.ClockKey}}})
		})
	})
	t.Run("with an old store clock", func(t *testing.T) {
		t.Parallel()
		checkUpgradeGrace(t, roster.UpgradeGracePeriod, func(c *controltest.Cluster) {
			setFormat(t, c, schema.GetHeaderKey(room), 3)
			setFormat(t, c, schema.GenerationKey, schema.BaseFormat)
		})
	})
}

func readEntry(c *controltest.Cluster, key string) store.Entry {
	return c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: key}}}).Entries[0][0]
}

func setFormat(t *testing.T, c *controltest.Cluster, key string, format int) {
	t.Helper()
	record, err := schema.Decode[json.RawMessage](readEntry(c, key))
	if err != nil {
		t.Fatal(err)
	}
	c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: key, Value: schema.Encode(format, record)}}})
}

func TestUpgradeMakesTheGenerationUnreadableForEarlierPrograms(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	setFormat(t, c, schema.GenerationKey, schema.BaseFormat)
	before, _ := generation.DecodeRecord([]store.Entry{readEntry(c, schema.GenerationKey)})
	c.Loop.RunFor(time.Second)
	after, format, err := schema.DecodeWithFormat[generation.Record](readEntry(c, schema.GenerationKey))
	if err != nil || format <= 3 || after.ID != before.ID || after.StartRevision != before.StartRevision {
		t.Errorf("the record is %+v in format %d, with error %v; expected %+v in a format above 3", after, format, err, before)
	}
}

// checkUpgradeGrace calls downgrade on the store of a stopped cluster that has run for age.
func checkUpgradeGrace(t *testing.T, age time.Duration, downgrade func(*controltest.Cluster)) {
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(age)
	clients := c.StartRoom(room, 2)
	processes := slices.Concat(c.Nodes, c.Gateways)
	for _, p := range processes {
		p.Kill()
	}
	clients[1].IsOffline = true
	c.Loop.RunFor(time.Minute)
	downgrade(c)
	for _, p := range processes {
		p.Restart()
	}
	c.WaitUntil(20*time.Second, "the running client resumes", clients[0].IsAttached)
	checkMemberCount := func(expected int) {
		t.Helper()
		if members := c.ReadRoster(room).Members; len(members) != expected {
			t.Fatalf("the members are %+v, expected %d", members, expected)
		}
	}

	// A member that joins after the upgrade has the usual timeout.
	newcomer := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "the newcomer joins", newcomer.IsAttached)
	newcomer.IsOffline = true
	newcomer.Disconnect()
	c.Loop.RunFor(time.Minute)
	checkMemberCount(2)

	// A takeover neither ends nor restarts the wait.
	c.Loop.RunFor(4 * time.Minute)
	c.ListOwners(room)[0].Kill()
	c.Loop.RunFor(roster.UpgradeGracePeriod - 5*time.Minute - 10*time.Second)
	checkMemberCount(2)
	c.Loop.RunFor(time.Minute)
	checkMemberCount(1)
}
