package mediaplane

import "github.com/curvato/steadycall/internal/media/relay"

// SetSections tells a term, as owner or standby, that its room spans nodes. It replaces the previous value, and goes to
// every worker that has the term, after its SpreadRoom.
type SetSections struct {
	Room     RoomKey
	Topology relay.Topology
}

func (SetSections) isCommand() {}
