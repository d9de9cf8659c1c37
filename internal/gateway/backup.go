package gateway

import (
	"fmt"
	"math"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// maxListedNames bounds the addresses and rooms in the refusal of a backup.
const maxListedNames = 8

// watchBackupRequests answers `steadycall backup`, which cannot tell from the store alone whether it has lost data.
func (g *Gateway) watchBackupRequests() {
	g.store.Watch(schema.BackupRequestPrefix, func(event store.WatchEvent) {
		for _, entry := range event.Updated {
			if isConfirmed, err := schema.Decode[bool](entry); err == nil && !isConfirmed {
				g.confirmBackup(entry, "")
			}
		}
	})
}

// confirmBackup repeats until the store is complete. Meanwhile it writes its refusal whenever that differs from storedRefusal.
func (g *Gateway) confirmBackup(request store.Entry, storedRefusal string) {
	retry := func(*protocol.Error) {
		g.loop.RunAfter(nodeTimeout, func() { g.confirmBackup(request, storedRefusal) })
	}
	g.runAfterStatusExchange(func() {
		// Unlike a write, a read also compares the store's count of losses.
		g.store.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: request.Key}}}, func(result store.Result, err error) {
			refusal, answer := g.getBackupRefusal(), schema.NewPut(request.Key, true)
			if refusal != "" {
				answer = schema.NewPut(request.Key+schema.BackupRefusalSuffix, refusal)
			}
			switch {
			case err == nil && len(result.Entries[0]) == 0:
			case err != nil || refusal != "" && refusal == storedRefusal:
				retry(nil)
			default:
				g.store.Execute(store.Transaction{
					If: []store.Condition{{Key: request.Key, Value: string(request.Value)}}, Then: []store.Operation{answer},
				}, func(_ store.Result, err error) {
					if err == nil {
						storedRefusal = refusal
					}
					if err != nil || refusal != "" {
						retry(nil)
					}
				})
			}
		})
	}, retry)
}

// getBackupRefusal returns why the store may lack a room although no restoration is in progress, or "".
func (g *Gateway) getBackupRefusal() string {
	if len(g.unreportedAddresses) > wire.MaxStandbys {
		return fmt.Sprintf("the store has lost data, and the nodes at %s, which have not reported since, may hold every copy of a room; "+
			"the wait ends in at most %.0f min, or when nodes run at all but %d of these addresses",
			formatNames(g.unreportedAddresses), math.Ceil((copyTimeout - g.store.GetLossAge()).Minutes()), wire.MaxStandbys)
	}
	var roomNames []string
	for _, room := range g.awaitedRooms.ListValues() {
		if g.isWaiting(room) {
			roomNames = append(roomNames, fmt.Sprintf("%q", room.name))
		}
	}
	if len(roomNames) == 0 {
		return ""
	}
	refusal := "the store may have lost changes of the rooms " + formatNames(roomNames) + ", and a node that may have a copy is unreachable"
	if len(g.unreportedAddresses) > 0 {
		refusal += " at " + formatNames(g.unreportedAddresses)
	}
	return refusal
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", formatNames(names[:maxListedNames]), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}
