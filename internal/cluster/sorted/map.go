// Package sorted provides a map that iterates in key order, so that its
// iteration order can safely influence a state machine's outputs.
package sorted

import (
	"cmp"
	"iter"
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
		m.keys, m.values = deleteElement(m.keys, index), deleteElement(m.values, index)
	}
}

// deleteElement moves the shorter side, so that deleting every key in either order takes linear time.
func deleteElement[T any](elements []T, index int) []T {
	if index >= len(elements)/2 {
		return slices.Delete(elements, index, index+1)
	}
	copy(elements[1:], elements[:index])
	clear(elements[:1])
	return elements[1:]
}

// TakeFirst removes up to maxCount of the lowest keys, and returns their values.
func (m *Map[K, V]) TakeFirst(maxCount int) []V {
	count := min(maxCount, len(m.keys))
	taken := m.values[:count:count]
	m.keys, m.values = m.keys[count:], m.values[count:]
	return taken
}

// DeleteFunc removes the keys whose values satisfy isSelected.
func (m *Map[K, V]) DeleteFunc(isSelected func(V) bool) {
	keptCount := 0
	for index, value := range m.values {
		if !isSelected(value) {
			m.keys[keptCount], m.values[keptCount] = m.keys[index], value
			keptCount++
		}
	}
	m.keys, m.values = slices.Delete(m.keys, keptCount, len(m.keys)), slices.Delete(m.values, keptCount, len(m.values))
}

// CountKeysUpTo returns the number of keys that do not exceed key.
func (m *Map[K, V]) CountKeysUpTo(key K) int {
	index, isFound := slices.BinarySearch(m.keys, key)
	if isFound {
		index++
	}
	return index
}

// IterateKeys yields the keys in order. The Map must not be modified meanwhile.
func (m *Map[K, V]) IterateKeys() iter.Seq[K] { return slices.Values(m.keys) }

// IterateValues yields the values in key order, without a copy. The Map must not be modified meanwhile.
func (m *Map[K, V]) IterateValues() iter.Seq[V] { return slices.Values(m.values) }

// ListValues returns a copy of the values in key order, so the caller may
// modify the Map while it iterates.
func (m *Map[K, V]) ListValues() []V { return slices.Clone(m.values) }
