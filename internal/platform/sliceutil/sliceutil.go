// Package sliceutil complements package slices.
package sliceutil

import "slices"

// RemoveElement deletes the first occurrence of element, if any, in place.
func RemoveElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}

// CountFunc returns the number of elements for which isCounted holds.
func CountFunc[Element any](elements []Element, isCounted func(Element) bool) (count int) {
	for _, element := range elements {
		if isCounted(element) {
			count++
		}
	}
	return count
}
