package tcp

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxUnconfirmedCount is the number of connections that a server takes for each round through its work queue.
	// A lower one shortens that queue under overload, and admits fewer clients while other work makes it long.
	maxUnconfirmedCount = 64
	// maxWait is two thirds of the time after which the SDKs give a silent connection up.
	maxWait = 2 * time.Second
	// acceptRetryInterval spaces the accept calls that fail, as when the host has no file descriptors.
	acceptRetryInterval = 100 * time.Millisecond
)

// Pacing limits the connections of a server that many clients can dial at once.
type Pacing struct {
	// MaxOpenCount bounds the connections that are served or wait. Beyond it, the one that has waited longest is closed.
	MaxOpenCount int
	// Post calls callback once the server has done the work that it has now. It must not block.
	Post func(callback func())
	// HandleRefusal follows the closing of each connection that has not been served, and each failure to accept one.
	// It must not block.
	HandleRefusal func()
}

// pacedListener yields connections only as fast as its server works, and the newest first. Clients give up after a
// timeout and dial again, so a server that took them in order would, once overloaded, serve only those about to leave.
type pacedListener struct {
	net.Listener
	pacing    Pacing
	openCount atomic.Int64

	mutex sync.Mutex
	// changed signals a change of the remaining fields.
	changed          sync.Cond
	waiting          []waitingConn
	unconfirmedCount int
	isClosed         bool
}

type waitingConn struct {
	*Conn
	acceptTime time.Time
}

// PaceListener takes over source, which must be a result of Listen.
func PaceListener(source net.Listener, pacing Pacing) net.Listener {
	l := &pacedListener{Listener: source, pacing: pacing}
	l.changed.L = &l.mutex
	go l.acceptConnections()
	return l
}

// acceptConnections keeps the kernel's queue, which is in order of arrival, empty.
func (l *pacedListener) acceptConnections() {
	for {
		connection, err := l.Listener.Accept()
		switch {
		case err == nil:
			l.addConnection(connection.(*Conn))
		case errors.Is(err, net.ErrClosed):
			l.closeWaiting()
			return
		default:
			l.pacing.HandleRefusal()
			time.Sleep(acceptRetryInterval)
		}
	}
}

func (l *pacedListener) addConnection(added *Conn) {
	added.handleClose = sync.OnceFunc(func() { l.openCount.Add(-1) })
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waiting = append(l.waiting, waitingConn{added, time.Now()})
	l.openCount.Add(1)
	l.refuseOldest()
	l.changed.Signal()
}

// refuseOldest closes the connections that are over the limit or have waited too long. It needs the mutex.
func (l *pacedListener) refuseOldest() {
	for len(l.waiting) > 0 && (l.openCount.Load() > int64(l.pacing.MaxOpenCount) || time.Since(l.waiting[0].acceptTime) > maxWait) {
		_ = l.waiting[0].Close() // The client dials again.
		l.waiting = l.waiting[1:]
		l.pacing.HandleRefusal()
	}
}

func (l *pacedListener) closeWaiting() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, connection := range l.waiting {
		_ = connection.Close() // Nothing was sent.
	}
	l.waiting, l.isClosed = nil, true
	l.changed.Broadcast()
}

// Accept implements net.Listener.
func (l *pacedListener) Accept() (net.Conn, error) {
	l.mutex.Lock()
	for l.refuseOldest(); !l.isClosed && (len(l.waiting) == 0 || l.unconfirmedCount == maxUnconfirmedCount); l.refuseOldest() {
		l.changed.Wait()
	}
	if l.isClosed {
		l.mutex.Unlock()
		return nil, net.ErrClosed
	}
	lastIndex := len(l.waiting) - 1
	newest := l.waiting[lastIndex].Conn
	l.waiting[lastIndex], l.waiting = waitingConn{}, l.waiting[:lastIndex]
	l.unconfirmedCount++
	l.mutex.Unlock()
	l.pacing.Post(l.confirmConnection)
	return newest, nil
}

func (l *pacedListener) confirmConnection() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unconfirmedCount--
	l.changed.Signal()
}
