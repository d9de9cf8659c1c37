package mediaserver

import (
	"sync"
	"sync/atomic"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// commandQueue holds the control loop's commands for one worker.
//
// A pass handles datagrams before posted functions. The control loop, however, confirms a mute, removal or end as soon
// as it has sent the command, so that command must precede every datagram that arrives later.
type commandQueue struct {
	mutex   sync.Mutex
	pending []mediaplane.Command
	// hasRestriction says that a pending command may stop some media.
	hasRestriction atomic.Bool
}

// postCommand is safe for concurrent use.
func (h *shard) postCommand(command mediaplane.Command) {
	if _, isProbe := command.(mediaplane.Probe); isProbe {
		// Its reply describes the worker's input, and so must follow the datagrams of the pass.
		h.server.probes.add()
		h.runner.Post(func() { h.worker.HandleCommand(command) })
		return
	}
	queue := &h.commands
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.pending = append(queue.pending, command); len(queue.pending) == 1 {
		h.runner.Post(h.runCommands)
	}
	if mediaplane.MayStopMedia(command) {
		queue.hasRestriction.Store(true)
	}
}

func (h *shard) runCommands() {
	queue := &h.commands
	queue.mutex.Lock()
	commands := queue.pending
	queue.pending = nil
	queue.hasRestriction.Store(false)
	queue.mutex.Unlock()
	for _, command := range commands {
		h.worker.HandleCommand(command)
	}
}

func (h *shard) handlePacket(source ice.Endpoint, packet []byte) {
	if h.commands.hasRestriction.Load() {
		h.runCommands()
	}
	h.worker.HandlePacket(source, packet)
}
