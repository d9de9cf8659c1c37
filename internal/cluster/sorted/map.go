// Package sorted provides a map that iterates in key order, so that its
// iteration order can safely influence a state machine's outputs.
package sorted

import (
	"cmp"
	"slices"
)

// Map is a map with ordered iteration. The zero value is empty and usable.
// Insertion and deletion move O(n) memory, which suits a few thousand keys.
type Map[K cmp.Ordered, V any] struct {
	keys   []K
	values []V
}

// GetCount returns the number of keys.
func (m *Map[K, V]) GetCount() int { return len(m.keys) }

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if index, isFound := slices.BinarySearch(m.keys, key); isFound {
		value = m.values[index]
	}
	return value
}

// Put inserts or replaces the value of key.
func (m *Map[K, V]) Put(key K, value V) {
	index, isFound := slices.BinarySearch(m.keys, key)
	if isFound {
		m.values[index] = value
		return
	}
	m.keys = slices.Insert(m.keys, index, key)
	m.values = slices.Insert(m.values, index, value)
}

// Delete removes key, if it is present.
func (m *Map[K, V]) Delete(key K) {
	if index, isFound := slices.BinarySearch(m.keys, key); isFound {
		m.keys = slices.Delete(m.keys, index, index+1)
		m.values = slices.Delete(m.values, index, index+1)
	}
}

// ListValues returns a copy of the values in key order, so the caller may
// modify the Map while it iterates.
func (m *Map[K, V]) ListValues() []V { return slices.Clone(m.values) }
