package generation

import (
	"hash/crc32"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
)

// hashLimit leaves half of an epoch's data indexes above the hash, at which their counter starts.
const hashLimit = 1 << 29

// GetHash returns the value that names r in a roster.History. It is 0 only if r follows no loss.
func (r Record) GetHash() uint32 {
	if r.IsInitial || r.ID == "" {
		return 0
	}
	return 1 + crc32.ChecksumIEEE([]byte(r.ID))%hashLimit
}

// ContinueHistory passes done the History with which the room of header continues in the open generation. That is
// header.History, at once, unless header is from an earlier one.
//
// Only the holders of header can have committed after it. So the room has lost nothing if each of those processes has
// reported to this generation, and otherwise it forks. A node that has restarted reports under another incarnation.
func (g *Guard) ContinueHistory(header roster.Header, done func(roster.History, error)) {
	record := g.openRecord
	if record.GetHash() == 0 || record.GetHash() == header.GetGeneration() {
		done(header.History, nil)
		return
	}
	history, holders := header.NewHistory(record.GetHash()), header.ListHolders()
	if len(holders) == 0 && header.IsStored() {
		done(history.AddFork(), nil)
		return
	}
	var checkHolders func(holders []roster.Grant)
	checkHolders = func(holders []roster.Grant) {
		if len(holders) == 0 {
			done(history, nil)
			return
		}
		registry.ReadNode(g, holders[0].Address, func(node *registry.Node, err error) {
			switch {
			case err != nil:
				done(history, err)
			case node == nil || node.Incarnation != holders[0].Incarnation || node.Generation != record.ID:
				done(history.AddFork(), nil)
			default:
				checkHolders(holders[1:])
			}
		})
	}
	checkHolders(holders)
}
