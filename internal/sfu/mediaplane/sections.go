package mediaplane

import (
	"net/netip"

	"github.com/curvato/steadycall/internal/media/relay"
)

// SetSections tells a term, as owner or standby, that its room spans nodes. It replaces the previous value, and goes to
// every worker that has the term, after its SpreadRoom.
type SetSections struct {
	Room     RoomKey
	Topology relay.Topology
}

// ListenForRelayProbes makes a worker emit RelayProbeReceived for each datagram with Route.
type ListenForRelayProbes struct{ Route relay.Route }

// SectionsOverdue reports each change of the set of other sections from which the relay has delivered nothing for a second.
type SectionsOverdue struct {
	Room    RoomKey
	Indexes []int
}

// SendRelayProbe sends one datagram to another node, which listens for Route.
type SendRelayProbe struct {
	Address            netip.AddrPort
	Route, SourceRoute relay.Route
}

// RelayProbeReceived reports the datagram of another node's SendRelayProbe.
type RelayProbeReceived struct{ SourceRoute relay.Route }

func (SetSections) isCommand()          {}
func (ListenForRelayProbes) isCommand() {}
func (SectionsOverdue) isEvent()        {}
func (SendRelayProbe) isCommand()       {}
func (RelayProbeReceived) isEvent()     {}
