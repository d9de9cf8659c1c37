package relay

import (
	"net/netip"

	"github.com/curvato/steadycall/internal/media/relay/channel"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

// Key is a node's secret. Whoever knows it can send to that node's sections.
type Key = channel.Key

// Endpoint says how to reach one owner of a section.
type Endpoint struct {
	Index int
	// Epoch is 0 while no owner is known.
	Epoch   profile.Epoch
	Region  string
	Address netip.AddrPort
	Key     Key
}

// Section is what the other sections need to know of one.
type Section struct {
	Endpoint

	// HasSenders means that a member has a source turned on. The failure of any other section holds no watermark.
	HasSenders bool
	// VideoSenders are the members with a camera or a screen.
	VideoSenders []VideoSender
}

// VideoSender is a member whose tracks other sections can show.
type VideoSender struct {
	MemberID   protocol.MemberID
	Publishing protocol.Publishing
	// HasOwnOutage is that of beacon.Sender.
	HasOwnOutage bool
}

// Topology is one section's view of its room. It is immutable.
type Topology struct {
	// Name is the same in all sections, and differs between rooms.
	Name string
	Own  Endpoint
	// Others may be in any order. Section 0 chooses the speakers.
	Others []Section
}
