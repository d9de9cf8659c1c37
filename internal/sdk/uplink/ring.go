package uplink

// ring is a growing FIFO whose elements are addressed by a count that never
// wraps. A pushed element keeps the contents that its storage last had, so its buffers can be reused.
type ring[T any] struct {
	elements []T
	// The ring holds the elements [start, end).
	start, end int64
}

const initialRingCapacity = 16

func (r *ring[T]) getLength() int { return int(r.end - r.start) }

// get returns an element, which stays at its address until the next push.
func (r *ring[T]) get(index int64) *T { return &r.elements[index&int64(len(r.elements)-1)] }

func (r *ring[T]) push() *T {
	if r.getLength() == len(r.elements) {
		old := *r
		r.elements = make([]T, max(2*len(old.elements), initialRingCapacity))
		for index := r.start; index < r.end; index++ {
			*r.get(index) = *old.get(index)
		}
	}
	r.end++
	return r.get(r.end - 1)
}
