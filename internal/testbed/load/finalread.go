package load

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	// finalReadTimeout lets a store that has just restarted elect a leader.
	finalReadTimeout     = 10 * time.Second
	readAttemptTimeout   = 2 * time.Second
	readRetryDelay       = 100 * time.Millisecond
	finalReadConcurrency = 32
)

// rosterReader reads the final roster of each room. getElapsed returns the time since the start of the run.
type rosterReader func(ctx context.Context, rooms []*scenario.Room, getElapsed func() time.Duration) ([]checker.FinalRoster, error)

// readRooms calls readRoom for each room, and repeats a failed read until finalReadTimeout.
func readRooms(ctx context.Context, rooms []*scenario.Room, readRoom func(*scenario.Room) checker.FinalRoster) ([]checker.FinalRoster, error) {
	rosters := make([]checker.FinalRoster, len(rooms))
	deadline := time.Now().Add(finalReadTimeout)
	var readers errgroup.Group
	readers.SetLimit(finalReadConcurrency)
	for index, room := range rooms {
		readers.Go(func() error {
			for rosters[index] = readRoom(room); rosters[index].Error != "" && time.Now().Before(deadline) && ctx.Err() == nil; {
				time.Sleep(readRetryDelay)
				rosters[index] = readRoom(room)
			}
			return ctx.Err()
		})
	}
	return rosters, readers.Wait()
}

// waitForRestoration returns when a gateway first serves a roster, which none does while a generation waits.
func (c *localCluster) waitForRestoration(ctx context.Context) (isServed bool) {
	api := &serverAPI{urls: c.GatewayURLs, keyring: c.Keyring}
	for deadline := time.Now().Add(harness.RestorationTimeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(readRetryDelay) {
		if api.checkAccess(ctx) == nil {
			return true
		}
		// No fault is undone after the run.
		c.endGenerationWait(ctx, func(node *localProcess) bool { return node.hasFault.Load() })
	}
	return false
}

func (c *localCluster) hasProcessWithoutFault(role config.Role) bool {
	return slices.ContainsFunc(c.Processes, func(process *devcluster.Process) bool {
		return process.Role == role && !c.processes[process.Name].hasFault.Load()
	})
}

func (c *localCluster) readFinalRosters(ctx context.Context, rooms []*scenario.Room, getElapsed func() time.Duration) ([]checker.FinalRoster, error) {
	isUnrestored := c.mayLoseData && c.hasProcessWithoutFault(config.RoleGateway) && c.hasProcessWithoutFault(config.RoleSFU) && !c.waitForRestoration(ctx)
	client, err := c.OpenStore()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return readRooms(ctx, rooms, func(room *scenario.Room) checker.FinalRoster {
		return harness.ReadFinalRoster(room, getElapsed, func(transaction store.Transaction) (store.Result, error) {
			if isUnrestored {
				return store.Result{}, harness.ErrNotRestored
			}
			return client.Run(transaction, readAttemptTimeout)
		})
	})
}
