package datalog

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Mirror is a node's copy of the message keys that one room has committed. The owner adds what it loads and commits,
// and sends its standbys the additions as a stream of bytes. After a loss of the store each node reports its Mirror,
// so the store then has every key of which any node had a copy. The zero value is empty.
type Mirror struct {
	// creationTime is that of the room's header.
	creationTime eventloop.WallTime
	// summary is zero until the first prune.
	summary wire.MessageKey
	// values has the summary, and the entries from its Offset on. Its slices are immutable.
	values map[wire.MessageKey][]byte
	// stream has the keys of values in the order of their addition, and endPosition is the size of all additions.
	stream      []streamedKey
	endPosition uint64
	// prefixes has the first bytes of the values whose last fragment has not arrived.
	prefixes map[wire.MessageKey][]byte
}

type streamedKey struct {
	wire.MessageKey
	endPosition uint64
}

// selectRoom discards the keys of an earlier room of the same name. It reports whether m is of the room that was
// created at creationTime.
func (m *Mirror) selectRoom(creationTime eventloop.WallTime) bool {
	if m.values == nil || creationTime > m.creationTime {
		*m = Mirror{
			creationTime: creationTime, endPosition: m.endPosition,
			values: map[wire.MessageKey][]byte{}, prefixes: map[wire.MessageKey][]byte{},
		}
	}
	return creationTime == m.creationTime
}

// isPruned reports whether the summary has replaced key.
func (m *Mirror) isPruned(key wire.MessageKey) bool {
	if key.IsSummary {
		return cmp.Or(cmp.Compare(key.LastIndex, m.summary.LastIndex), cmp.Compare(key.Offset, m.summary.Offset)) < 0
	}
	return key.Offset < m.summary.Offset
}

func (m *Mirror) needsKey(key wire.MessageKey) bool { return m.values[key] == nil && !m.isPruned(key) }

// addValue takes a committed key of the room that was created at creationTime.
func (m *Mirror) addValue(creationTime eventloop.WallTime, key wire.MessageKey, value []byte) {
	if key.ByteCount = len(value); !m.selectRoom(creationTime) || !m.needsKey(key) {
		return
	}
	if key.IsSummary {
		m.summary = key
		isPruned := func(other wire.MessageKey, _ []byte) bool { return m.isPruned(other) }
		maps.DeleteFunc(m.values, isPruned)
		maps.DeleteFunc(m.prefixes, isPruned)
		m.stream = slices.DeleteFunc(m.stream, func(other streamedKey) bool { return m.isPruned(other.MessageKey) })
	}
	delete(m.prefixes, key)
	m.endPosition += uint64(len(value))
	m.values[key], m.stream = value, append(m.stream, streamedKey{key, m.endPosition})
}

// AddFragment takes a result of another node's ListFragments, and reports whether it has completed a new key.
// A fragment is ignored if bytes before it are missing, since the sender repeats it with them.
func (m *Mirror) AddFragment(fragment wire.MessageFragment) (isComplete bool) {
	key := fragment.Key
	if !m.selectRoom(fragment.CreationTime) || !m.needsKey(key) {
		return false
	}
	prefix := m.prefixes[key]
	if knownCount := len(prefix) - fragment.Start; knownCount >= 0 && knownCount < len(fragment.Bytes) {
		prefix = append(prefix, fragment.Bytes[knownCount:]...)
	}
	if len(prefix) < key.ByteCount {
		m.prefixes[key] = prefix
		return false
	}
	m.addValue(fragment.CreationTime, key, prefix)
	return true
}

// GetEndPosition returns the position at which a reader of ListFragments has every key.
func (m *Mirror) GetEndPosition() uint64 { return m.endPosition }

// ListFragments returns up to maxBytes of the stream after position, and the position after them.
func (m *Mirror) ListFragments(position uint64, maxBytes int) (fragments []wire.MessageFragment, endPosition uint64) {
	first := sort.Search(len(m.stream), func(index int) bool { return m.stream[index].endPosition > position })
	for _, key := range m.stream[first:] {
		if maxBytes <= 0 {
			return fragments, position
		}
		start := max(0, key.ByteCount-int(key.endPosition-position))
		end := min(key.ByteCount, start+maxBytes)
		fragments = append(fragments, wire.MessageFragment{
			CreationTime: m.creationTime, Key: key.MessageKey, Start: start, Bytes: m.values[key.MessageKey][start:end],
		})
		position, maxBytes = key.endPosition-uint64(key.ByteCount-end), maxBytes-(end-start)
		if end < key.ByteCount {
			return fragments, position
		}
	}
	return fragments, m.endPosition
}

// FindLastIndex returns the highest index that a key covers, or 0.
func (m *Mirror) FindLastIndex() (index uint64) {
	for _, key := range m.stream {
		index = max(index, key.LastIndex)
	}
	return index
}

// IsEmpty reports whether m has no key.
func (m *Mirror) IsEmpty() bool { return len(m.stream) == 0 }
