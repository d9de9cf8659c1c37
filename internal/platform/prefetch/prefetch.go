// Package prefetch asks the CPU to load memory into its cache ahead of use.
// It never changes a result, and any address is safe, nil included.
//
// A loaded node touches each session every few milliseconds, by which time its
// state has left the cache and the TLB. Following a chain of pointers then costs
// one memory latency for each, while independent prefetches overlap and cost
// about a fifteenth of that (journal/media-cost.md).
//
// Callers therefore prefetch for a group of packets or receivers in stages. Stage
// 0 of an object reads none of it, and each later stage reads only what earlier
// stages have requested. A stage that an object does not have is ignored.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Object prefetches *pointer.
func Object[T any](pointer *T) {
	requestRange(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}

// Fields prefetches the fields of one struct from *first up to, and excluding, *end.
func Fields[F, E any](first *F, end *E) {
	start := uintptr(unsafe.Pointer(first))
	requestRange(start, uintptr(unsafe.Pointer(end))-start)
}

// Slice prefetches the elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		requestRange(uintptr(unsafe.Pointer(&elements[0])), uintptr(len(elements))*unsafe.Sizeof(elements[0]))
	}
}

// Spare prefetches the memory to which the next count elements would be appended.
func Spare[T any](elements []T, count int) {
	Slice(elements[len(elements):min(len(elements)+count, cap(elements))])
}

// Target prefetches the object to which the pointer in an interface value refers.
func Target(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		requestRange(uintptr(value.UnsafePointer()), value.Type().Elem().Size())
	}
}

// maxRingCount keeps a backlog from displacing everything else that was prefetched.
const maxRingCount = 64

// Ring prefetches count entries, from the one with the given sequence number, of a ring whose length is a power of two.
func Ring[T any](ring []T, sequence, count int64) {
	start := int(sequence) & (len(ring) - 1)
	end := start + int(min(max(count, 0), maxRingCount))
	Slice(ring[start:min(end, len(ring))])
	Slice(ring[:min(max(end-len(ring), 0), start)])
}

// Prefix prefetches the first size bytes of *pointer. Taking the address of a
// field would read the object, as a nil check, and so wait for it.
func Prefix[T any](pointer *T, size uintptr) { requestRange(uintptr(unsafe.Pointer(pointer)), size) }

// Around prefetches from precedingSize bytes before pointer up to size bytes behind it.
func Around[T any](pointer *T, precedingSize, size uintptr) {
	requestRange(uintptr(unsafe.Pointer(pointer))-precedingSize, precedingSize+size)
}
