package section

import (
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// SetTopology connects the section's media to that of the room's other sections.
func (s *Section) SetTopology(topology relay.Topology) {
	s.isSpanning = true
	s.service.Workers.SendCommand(mediaplane.SetSections{Room: s.key, Topology: topology})
}

// DescribeSenders returns what the other sections need to know of the section with endpoint.
func (s *Section) DescribeSenders(endpoint relay.Endpoint) relay.Section {
	described := relay.Section{Endpoint: endpoint}
	for m := range s.members.IterateValues() {
		publishing := m.getExpectedSources()
		// The others could learn too late that a member has connected, so one that has yet to counts too.
		described.HasSenders = described.HasSenders || m.state.MaySend()
		if publishing.Camera || publishing.Screen {
			described.VideoSenders = append(described.VideoSenders,
				relay.VideoSender{MemberID: m.state.Record.ID, Publishing: publishing, HasOwnOutage: m.hasOwnOutage()})
		}
	}
	return described
}

// GetSpeakers returns the argument of the latest HandleSpeakers.
func (s *Section) GetSpeakers() protocol.Speakers { return s.speakers.detected }
