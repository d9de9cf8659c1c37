package server

import (
	"runtime"
	"sync"
)

// socketsPerWriter is the queue length that starts one more writer. A write takes about 15 µs, and waking
// a thread for it more. A lower value shortens a broadcast, and spends more CPU on it.
const socketsPerWriter = 32

// compressionSlots keeps one processor free of compression. With every one busy for seconds, as
// in a replay to a large room, the Go scheduler starves the goroutines of new connections.
var compressionSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))

// writerPool writes the queues of sockets, whose writes never block, on as few goroutines as keep up.
type writerPool struct {
	mutex       sync.Mutex
	sockets     []writeJob
	writerCount int
}

// writeJob is a socket, or a callback of runAfterWrites.
type writeJob interface{ writeQueue(isPooled bool) }

type callbackJob func()

func (callback callbackJob) writeQueue(bool) { callback() }

// runAfterWrites calls callback, which must not block, once each socket that waits now has had its turn.
func (p *writerPool) runAfterWrites(callback func()) { p.addSocket(callbackJob(callback)) }

func (p *writerPool) addSocket(added writeJob) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sockets = append(p.sockets, added)
	if len(p.sockets) > p.writerCount*socketsPerWriter && p.writerCount < runtime.GOMAXPROCS(0) {
		p.writerCount++
		go func() {
			for next := p.takeSocket(); next != nil; next = p.takeSocket() {
				next.writeQueue(true)
			}
		}()
	}
}

// takeSocket returns the socket that has waited longest. If there is none, it ends the writer's turn.
func (p *writerPool) takeSocket() writeJob {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.sockets) == 0 {
		p.sockets = nil
		p.writerCount--
		return nil
	}
	next := p.sockets[0]
	p.sockets = p.sockets[1:]
	return next
}
