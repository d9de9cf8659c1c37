package protocol

import (
	"fmt"
	"strings"
)

// MemberID identifies one roster entry of a room. It is never 0. RTP packets
// name their source by it, as the CSRC.
type MemberID uint32

// Rights are what a member may do. They come from its token, and a host can change them.
type Rights struct {
	CanPublish   bool `json:"publish"`
	CanSubscribe bool `json:"subscribe"`
	CanSendData  bool `json:"data"`
	// IsHost permits every Command.
	IsHost bool `json:"host"`
}

// ParseRights returns the rights with the given JSON names.
func ParseRights(names []string) (rights Rights, err error) {
	err = setFlags(names, "publish, subscribe, data or host", map[string]*bool{
		"publish": &rights.CanPublish, "subscribe": &rights.CanSubscribe,
		"data": &rights.CanSendData, "host": &rights.IsHost,
	})
	return rights, err
}

// Publishing lists the sources that a member has turned on.
type Publishing struct {
	Microphone bool `json:"microphone"`
	Camera     bool `json:"camera"`
	Screen     bool `json:"screen"`
	// ScreenAudio means that the microphone's uplink carries the sound of the screen.
	ScreenAudio bool `json:"screenAudio,omitempty"`
}

// RemoveSources returns p without sources.
func (p Publishing) RemoveSources(sources Publishing) Publishing {
	return Publishing{
		Microphone: p.Microphone && !sources.Microphone,
		Camera:     p.Camera && !sources.Camera,
		Screen:     p.Screen && !sources.Screen,
		// It shares the uplink of the microphone, which a mute must silence.
		ScreenAudio: p.ScreenAudio && !sources.Screen && !sources.Microphone,
	}
}

// ParseSources returns the sources with the given JSON names.
func ParseSources(names []string) (sources Publishing, err error) {
	err = setFlags(names, "microphone, camera or screen", map[string]*bool{
		"microphone": &sources.Microphone, "camera": &sources.Camera, "screen": &sources.Screen,
	})
	return sources, err
}

func setFlags(names []string, expected string, flags map[string]*bool) error {
	for _, name := range names {
		flag := flags[strings.ToLower(strings.TrimSpace(name))]
		if flag == nil {
			return fmt.Errorf("has %q, expected %s", name, expected)
		}
		*flag = true
	}
	return nil
}

// HasAudio reports whether the member sends on the microphone's uplink.
func (p Publishing) HasAudio() bool { return p.Microphone || p.Screen && p.ScreenAudio }

// Member is one roster entry. A join with an identity that is already present
// replaces the older entry.
type Member struct {
	ID         MemberID   `json:"id"`
	Identity   string     `json:"identity"`
	Name       string     `json:"name,omitempty"`
	Publishing Publishing `json:"publishing"`
	Rights     Rights     `json:"rights"`
	// RaisedHandVersion is the roster version at which the member raised a hand, or 0 if it is lowered.
	RaisedHandVersion uint64 `json:"raisedHandVersion,omitempty"`
}

// Provisional lists the members whose latest Update is in effect, but has not reached the roster because the store is
// slow or down. It takes precedence over Member.Publishing until the next Provisional or Joined replaces it.
type Provisional struct {
	Members []MemberPublishing `json:"members"`
}

// MemberPublishing is what one member publishes.
type MemberPublishing struct {
	ID         MemberID   `json:"id"`
	Publishing Publishing `json:"publishing"`
}

// ChangeKind is the type of a RosterChange.
type ChangeKind string

// The kinds of RosterChange.
const (
	ChangeJoin   ChangeKind = "join"
	ChangeUpdate ChangeKind = "update"
	ChangeLeave  ChangeKind = "leave"
)

// LeaveReason says why a member left the roster.
type LeaveReason string

// The reasons for a ChangeLeave.
const (
	LeaveRequested LeaveReason = "requested"
	LeaveTimeout   LeaveReason = "timeout"
	LeaveReplaced  LeaveReason = "replaced"
	LeaveRemoved   LeaveReason = "removed"
	LeaveRoomEnded LeaveReason = "room-ended"
)

// RosterChange is one committed change. Versions are consecutive within a room.
type RosterChange struct {
	Version uint64      `json:"version"`
	Kind    ChangeKind  `json:"kind"`
	Member  Member      `json:"member"`
	Reason  LeaveReason `json:"reason,omitempty"`
	// Muted lists the sources that a host or the server API turns off with this change.
	Muted *Publishing `json:"muted,omitempty"`
	// HasNewRights marks a promotion or demotion.
	HasNewRights bool `json:"rightsChanged,omitempty"`
}

// RosterChanges carries changes in version order. A client skips versions that
// it has applied, and sends Sync when it sees a gap.
type RosterChanges struct {
	Changes []RosterChange `json:"changes"`
}
