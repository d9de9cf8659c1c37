package gateway

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// watchBackupRequests answers `steadycall backup`, which cannot tell from the store alone whether it has lost data.
func (g *Gateway) watchBackupRequests() {
	g.store.Watch(schema.BackupRequestPrefix, func(event store.WatchEvent) {
		for _, entry := range event.Updated {
			if isConfirmed, err := schema.Decode[bool](entry); err == nil && !isConfirmed {
				g.confirmBackup(entry)
			}
		}
	})
}

// confirmBackup repeats until the store is complete.
func (g *Gateway) confirmBackup(request store.Entry) {
	retry := func(*protocol.Error) { g.loop.RunAfter(nodeTimeout, func() { g.confirmBackup(request) }) }
	g.runAfterStatusExchange(func() {
		// Unlike a write, a read also compares the store's count of losses.
		g.store.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: request.Key}}}, func(result store.Result, err error) {
			switch {
			case err == nil && len(result.Entries[0]) == 0:
			case err != nil || len(g.unreportedAddresses) > wire.MaxStandbys || slices.ContainsFunc(g.awaitedRooms.ListValues(), g.isWaiting):
				retry(nil)
			default:
				g.store.Execute(store.Transaction{
					If: []store.Condition{{Key: request.Key, Value: string(request.Value)}}, Then: []store.Operation{schema.NewPut(request.Key, true)},
				}, func(_ store.Result, err error) {
					if err != nil {
						retry(nil)
					}
				})
			}
		})
	}, retry)
}
