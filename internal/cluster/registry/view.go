package registry

import (
	"log/slog"
	"math"
	"math/bits"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// A cell is the nodes whose ring positions share their first depth bits. At depth 0 it is the whole registry.
const (
	// A cell of fewer than minCellSize nodes is widened, and one is halved if splitCellSize nodes
	// remain. Larger cells are more likely to span all zones, and cost more watch traffic.
	minCellSize   = 24
	splitCellSize = 32
	// initialDepth makes the first snapshot small in a cluster of up to about 10,000 nodes.
	initialDepth = 8
)

// View is a process's copy of the registry, or of one cell. It keeps its content during a store outage.
type View struct {
	source       store.Store
	logger       *slog.Logger
	handleChange func(updated []*Node)
	// address is that of the node whose cell this is, or empty for the whole registry.
	address string
	// records holds, by key, the cell at depth, and nodes those with StateActive.
	records, nodes sorted.Map[string, *Node]
	// recordsByAddress indexes records. A key costs a SHA-256 digest, and a fault causes thousands of lookups a second.
	recordsByAddress map[string]*Node
	depth            int
	// requiredCount is the argument of RequireNodes.
	requiredCount int
	hasSnapshot   bool
	cancelWatch   func()
}

// Watch returns a View of all nodes, and calls handleChange after each change with the active records that were written.
func Watch(source store.Store, logger *slog.Logger, handleChange func(updated []*Node)) *View {
	view := &View{source: source, logger: logger, handleChange: handleChange, cancelWatch: func() {}}
	view.watchDepth(0)
	return view
}

// WatchCell is Watch for the cell of the node at address: a few dozen nodes, whatever the size of the cluster.
func WatchCell(source store.Store, logger *slog.Logger, address string, handleChange func(updated []*Node)) *View {
	view := &View{source: source, logger: logger, handleChange: handleChange, address: address, cancelWatch: func() {}}
	view.watchDepth(initialDepth)
	return view
}

// RequireNodes keeps the cell at count nodes or more, as far as the cluster has them.
func (v *View) RequireNodes(count int) {
	previous := v.getMinSize()
	if v.requiredCount = count; v.hasSnapshot && v.getMinSize() != previous {
		v.adjustDepth(math.MaxInt)
	}
}

func (v *View) getMinSize() int { return max(minCellSize, v.requiredCount) }

// GetNode returns the active node with the given cluster address, or nil if the View lacks it.
func (v *View) GetNode(address string) *Node {
	if node := v.GetRecord(address); node != nil && node.State == StateActive {
		return node
	}
	return nil
}

// GetRecord is GetNode for a node in any State.
func (v *View) GetRecord(address string) *Node { return v.recordsByAddress[address] }

// ListRecords is ListNodes for the nodes in any State.
func (v *View) ListRecords() []*Node { return v.records.ListValues() }

// IsWhole reports whether the View has the records of every cell.
func (v *View) IsWhole() bool { return v.hasSnapshot && v.depth == 0 }

// GetCellDepth returns the depth of the cell whose records the View has.
func (v *View) GetCellDepth() int { return v.depth }

// ListNodes returns the active nodes in key order.
func (v *View) ListNodes() []*Node { return v.nodes.ListValues() }

// GetRingShare returns the first and last position of the node's part of the ring. Two neighbors
// divide it at the first bit in which their positions differ, so the parts cover it whatever their depths.
func (v *View) GetRingShare() (first, last uint64) { return v.GetPeerRingShare(v.address) }

// GetPeerRingShare is GetRingShare for the node of this cell with the given cluster address.
func (v *View) GetPeerRingShare(address string) (first, last uint64) {
	position := schema.HashAddress(address)
	getSuffixMask := func(depth int) uint64 { return math.MaxUint64 >> depth }
	first, last = position&^getSuffixMask(v.depth), position|getSuffixMask(v.depth)
	for _, node := range v.ListNodes() {
		other := schema.HashAddress(node.Address)
		if mask := getSuffixMask(bits.LeadingZeros64(other^position) + 1); other < position {
			first = max(first, position&^mask)
		} else if other > position {
			last = min(last, position|mask)
		}
	}
	return first, last
}

func (v *View) getKey(address string) string {
	if v.depth == 0 {
		return schema.GetNodeKey(address)
	}
	return schema.GetRingKey(address)
}

// watchDepth replaces the watch. The content stays until the new one's snapshot.
func (v *View) watchDepth(depth int) {
	prefix := schema.NodePrefix
	if depth > 0 {
		prefix = schema.GetCellPrefix(v.address, depth)
	}
	v.cancelWatch()
	isCancelled := false
	cancel := v.source.Watch(prefix, func(event store.WatchEvent) {
		if !isCancelled {
			v.handleEvent(depth, event)
		}
	})
	v.cancelWatch = func() {
		isCancelled = true
		cancel()
	}
}

func (v *View) handleEvent(depth int, event store.WatchEvent) {
	if event.IsSnapshot {
		if count := countActive(event.Updated); depth > 0 && count < v.getMinSize() {
			// Each bit less doubles the expected count.
			v.watchDepth(max(0, depth-bits.Len(uint(v.getMinSize()/(count+1))|1)))
			return
		}
		v.records, v.nodes = sorted.Map[string, *Node]{}, sorted.Map[string, *Node]{}
		v.depth, v.hasSnapshot, v.recordsByAddress = depth, true, map[string]*Node{}
	}
	previousCount := v.nodes.GetCount()
	for _, key := range event.Deleted {
		if node := v.records.Get(key); node != nil {
			delete(v.recordsByAddress, node.Address)
		}
		v.records.Delete(key)
		v.nodes.Delete(key)
	}
	var updated []*Node
	for _, entry := range event.Updated {
		node, err := decodeNode(entry)
		if err != nil {
			v.logger.Error("node record is ignored", "error", err)
			continue
		}
		v.recordsByAddress[node.Address] = node
		if v.records.Put(entry.Key, node); node.State != StateActive {
			v.nodes.Delete(entry.Key)
			continue
		}
		v.nodes.Put(entry.Key, node)
		updated = append(updated, node)
	}
	v.adjustDepth(previousCount)
	v.handleChange(updated)
}

// adjustDepth halves a cell that is large enough, and widens one that is too small and has under previousCount nodes.
func (v *View) adjustDepth(previousCount int) {
	switch {
	case v.address == "":
	case v.depth > 0 && v.nodes.GetCount() < min(previousCount, v.getMinSize()):
		v.watchDepth(v.depth - 1)
	case v.depth < schema.MaxCellDepth && v.countSubcell() >= v.getMinSize()*splitCellSize/minCellSize:
		v.watchDepth(v.depth + 1)
	}
}

// countSubcell returns the size of the node's cell at the next depth.
func (v *View) countSubcell() (count int) {
	position := schema.HashAddress(v.address)
	for _, node := range v.ListNodes() {
		if node.HasRingKey && bits.LeadingZeros64(schema.HashAddress(node.Address)^position) > v.depth {
			count++
		}
	}
	return count
}

func countActive(entries []store.Entry) (count int) {
	for _, entry := range entries {
		if node, err := decodeNode(entry); err == nil && node.State == StateActive {
			count++
		}
	}
	return count
}
