package gateway

import (
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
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

// confirmBackup repeats until the generation is open.
func (g *Gateway) confirmBackup(request store.Entry) {
	retry := func(*protocol.Error) { g.loop.RunAfter(nodeTimeout, func() { g.confirmBackup(request) }) }
	g.runAfterStatusExchange(func() {
		// Unlike a write, a read also compares the store's generation.
		g.store.Execute(store.Transaction{}, func(_ store.Result, err error) {
			if err != nil {
				retry(nil)
				return
			}
			g.store.Execute(store.Transaction{
				If: []store.Condition{{Key: request.Key, Value: string(request.Value)}}, Then: []store.Operation{schema.NewPut(request.Key, true)},
			}, func(_ store.Result, err error) {
				if err != nil {
					retry(nil)
				}
			})
		})
	}, retry)
}
