package mediaserver

import (
	"sync"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// pendingProbes counts the probes that the workers have not answered. It is safe for concurrent use.
type pendingProbes struct {
	mutex sync.Mutex
	count int
}

func (p *pendingProbes) add() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count++
}

// emitReply calls emit under the mutex, so that no reply with HasLaterReply follows the last one.
func (p *pendingProbes) emitReply(reply mediaplane.ProbeReply, emit func(mediaplane.Event)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count--
	reply.HasLaterReply = p.count > 0
	emit(reply)
}
