package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// readBackupVersion takes a backup while c runs, and returns the roster version of the room "call" in it.
func readBackupVersion(t *testing.T, c *controltest.Cluster) (uint64, error) {
	t.Helper()
	var file bytes.Buffer
	previousTime := time.Now()
	_, err := backup.SaveConfirmed(func(transaction store.Transaction) (store.Result, error) {
		c.Loop.RunFor(time.Since(previousTime))
		previousTime = time.Now()
		return c.Database.Apply(transaction), nil
	}, &file)
	if err != nil {
		return 0, err
	}
	restored := memstore.New()
	if _, err := backup.RestoreWithClock(func(transaction store.Transaction) (store.Result, error) { return restored.Apply(transaction), nil }, &file, c.GetWallTime); err != nil {
		t.Fatal(err)
	}
	committed, err := roster.ParseCommitted(restored.Apply(roster.NewReadTransaction("call")))
	return committed.Version, err
}

func TestBackupIsCompleteOrFails(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		for outage, expectedErr := range map[time.Duration]error{0: nil, 3 * time.Second: nil, time.Minute: backup.ErrUnconfirmed} {
			t.Run(fmt.Sprintf("rollback %t, outage %s", isRollback, outage), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c := controltest.New(t, controltest.Options{})
					c.StartRoom("call", 1)
					image := memstore.New()
					if isRollback {
						image = c.Database.Clone()
					}
					c.NewClient("call").Start()
					c.Loop.RunFor(time.Second)
					for _, node := range c.Nodes {
						node.IsStoreBlocked = true
						c.Loop.RunAfter(outage, func() { node.IsStoreBlocked = false })
					}
					c.Database.Restore(image)
					if version, err := readBackupVersion(t, c); !errors.Is(err, expectedErr) || err == nil && version != 2 {
						t.Fatalf("backup has version %d and error %v, expected version 2 and error %v", version, err, expectedErr)
					}
				})
			})
		}
	}
}

func TestBackupOfDrainedClusterNeedsNoConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := controltest.New(t, controltest.Options{})
		c.StartRoom("call", 1)
		for _, gateway := range c.Gateways {
			gateway.Kill()
		}
		for _, node := range c.Nodes {
			node.Run(func() { node.Node.Drain(node.Kill) })
		}
		c.Loop.RunFor(25 * time.Second)
		if version, err := readBackupVersion(t, c); err != nil || version != 1 {
			t.Fatalf("backup has version %d and error %v, expected version 1", version, err)
		}
	})
}

func TestBackupOfRestoredStoreNeedsNoConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := controltest.New(t, controltest.Options{})
		c.StartRoom("call", 1)
		for _, process := range append(c.Gateways, c.Nodes...) {
			process.Kill()
		}
		if _, err := readBackupVersion(t, c); !errors.Is(err, backup.ErrUnconfirmed) {
			t.Fatalf("the backup of a killed cluster has error %v, expected %v", err, backup.ErrUnconfirmed)
		}
		var file bytes.Buffer
		execute := func(transaction store.Transaction) (store.Result, error) { return c.Database.Apply(transaction), nil }
		_, saveErr := backup.Save(execute, &file)
		c.Database.Restore(memstore.New())
		_, restoreErr := backup.RestoreWithClock(execute, &file, c.GetWallTime)
		if version, err := readBackupVersion(t, c); errors.Join(saveErr, restoreErr, err) != nil || version != 1 {
			t.Fatalf("backup has version %d and error %v, expected version 1", version, errors.Join(saveErr, restoreErr, err))
		}
	})
}

func TestBackupNamesTheNodesThatItAwaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := controltest.New(t, controltest.Options{NodeCount: 6})
		c.StartRoom("call", 1)
		for _, node := range c.Nodes[:3] {
			node.Kill()
			c.Loop.RunFor(3 * time.Second)
		}
		c.Database.Restore(memstore.New())
		for _, node := range c.Nodes[:3] {
			if _, err := readBackupVersion(t, c); !errors.Is(err, backup.ErrUnconfirmed) || !strings.Contains(err.Error(), node.Address) {
				t.Fatalf("backup has error %v, expected it to name %s", err, node.Address)
			}
			c.RetireNodes(node)
		}
		if version, err := readBackupVersion(t, c); err != nil || version != 1 {
			t.Fatalf("backup has version %d and error %v, expected version 1", version, err)
		}
	})
}
