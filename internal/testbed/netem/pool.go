package netem

// Buffer capacities. Audio, RTCP and STUN packets fit the small one.
const (
	smallBufferSize = 256
	largeBufferSize = 1536
)

// BufferPool recycles the packet copies of the links that share one thread. The
// most recently released buffer is reused first, while it is still in the CPU's cache.
type BufferPool struct{ small, large [][]byte }

// ClonePacket returns a copy of packet in a recycled buffer.
func (p *BufferPool) ClonePacket(packet []byte) []byte {
	list, capacity := &p.large, largeBufferSize
	if len(packet) <= smallBufferSize {
		list, capacity = &p.small, smallBufferSize
	}
	last := len(*list) - 1
	if last < 0 {
		return append(make([]byte, 0, capacity), packet...)
	}
	buffer := (*list)[last]
	*list = (*list)[:last]
	return append(buffer, packet...)
}

// ReleaseBuffer recycles a result of ClonePacket.
func (p *BufferPool) ReleaseBuffer(buffer []byte) {
	if cap(buffer) == smallBufferSize {
		p.small = append(p.small, buffer[:0])
	} else {
		p.large = append(p.large, buffer[:0])
	}
}

// fifo is a queue in a ring whose capacity is a power of two.
type fifo[T any] struct {
	ring         []T
	head, length int
}

func (f *fifo[T]) pushBack(item T) {
	if f.length == len(f.ring) {
		ring := make([]T, max(8, 2*f.length))
		copy(ring[copy(ring, f.ring[f.head:]):], f.ring[:f.head])
		f.ring, f.head = ring, 0
	}
	*f.get(f.length) = item
	f.length++
}

func (f *fifo[T]) getFront() *T { return &f.ring[f.head] }

func (f *fifo[T]) get(index int) *T { return &f.ring[(f.head+index)&(len(f.ring)-1)] }

func (f *fifo[T]) popFront() T {
	item := f.ring[f.head]
	f.head = (f.head + 1) & (len(f.ring) - 1)
	f.length--
	return item
}
