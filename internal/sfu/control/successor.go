package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
)

// successorMemory is how long a node can name the grant to which it has yielded a room.
const successorMemory = time.Minute

func (n *Node) recordSuccessor(name string, successor roster.Grant) {
	n.successors[name] = successor
	n.loop.RunAfter(successorMemory, func() {
		if n.successors[name] == successor {
			delete(n.successors, name)
		}
	})
}
