package netem

import "github.com/curvato/steadycall/internal/platform/eventloop"

// DelayLine holds the packets of one hop, in order, until their arrival times.
type DelayLine struct {
	loop        *eventloop.Loop
	pool        *BufferPool
	deliver     func(packet []byte, isDropped bool)
	packets     fifo[delayedPacket]
	lastArrival eventloop.Time
	timer       *eventloop.Timer
}

type delayedPacket struct {
	arrival   eventloop.Time
	data      []byte
	isDropped bool
}

// NewDelayLine returns an empty DelayLine. deliver also receives the packets that the hop has
// dropped, for a recorder. During the call, packet is valid and loop.GetArrivalTime is its arrival.
func NewDelayLine(loop *eventloop.Loop, pool *BufferPool, deliver func(packet []byte, isDropped bool)) *DelayLine {
	line := &DelayLine{loop: loop, pool: pool, deliver: deliver}
	line.timer = loop.NewTimer(line.deliverPackets)
	return line
}

// Send delivers packet at arrival, but not before the earlier ones. If it is due, it is delivered during the call.
func (l *DelayLine) Send(packet []byte, arrival eventloop.Time, isDropped bool) {
	if l.packets.length == 0 && arrival <= l.loop.GetArrivalTime() {
		l.deliver(packet, isDropped)
		return
	}
	l.lastArrival = max(l.lastArrival, arrival)
	l.packets.pushBack(delayedPacket{l.lastArrival, l.pool.ClonePacket(packet), isDropped})
	l.timer.SetNoLaterThan(l.lastArrival)
}

func (l *DelayLine) deliverPackets() {
	for l.packets.length > 0 && l.packets.getFront().arrival <= l.loop.Now() {
		packet := l.packets.popFront()
		l.loop.SetInputDelay(l.loop.Now().Sub(packet.arrival))
		l.deliver(packet.data, packet.isDropped)
		l.loop.SetInputDelay(0)
		l.pool.ReleaseBuffer(packet.data)
	}
	if l.packets.length > 0 {
		l.timer.SetAt(l.packets.getFront().arrival)
	}
}
