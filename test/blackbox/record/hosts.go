package record

import "strings"

// The types of this file follow docs/hosts.md.

const (
	// HostIdentity is the only one whose tokens have the host right.
	HostIdentity = "host"
	// RecorderIdentity is in a room's roster while it is recorded.
	RecorderIdentity = "steadycall:recorder"
	// ViewerPrefix starts the identities whose tokens have the claim audienceMember.
	ViewerPrefix = "viewer "
	// GuestPrefix starts the identities whose tokens have the claim mustWait.
	GuestPrefix = "guest "
)

// IsViewer reports whether identity has ViewerPrefix.
func IsViewer(identity string) bool { return strings.HasPrefix(identity, ViewerPrefix) }

// MustWait reports whether identity has GuestPrefix.
func MustWait(identity string) bool { return strings.HasPrefix(identity, GuestPrefix) }

// Rights has those that the workload changes.
type Rights struct {
	CanPublish bool `json:"publish,omitempty"`
	IsHost     bool `json:"host,omitempty"`
}

// FormatList returns the server API's parameter.
func (r Rights) FormatList() string {
	var names []string
	if r.CanPublish {
		names = append(names, "publish")
	}
	if r.IsHost {
		names = append(names, "host")
	}
	return strings.Join(names, ",")
}

// Attributes has the one key that the workload sets.
type Attributes struct {
	Status string `json:"status,omitempty"`
}

// RoomState is what the hosts have set for the room.
type RoomState struct {
	Version        uint64     `json:"version,omitempty"`
	IsLocked       bool       `json:"locked,omitempty"`
	HasWaitingRoom bool       `json:"waitingRoom,omitempty"`
	Attributes     Attributes `json:"attributes,omitzero"`
}

// Command is a member's command, or the same operation of the server API.
type Command struct {
	Sequence   int        `json:"sequence,omitempty"`
	Action     string     `json:"action"`
	Identity   string     `json:"identity,omitempty"`
	Sources    Publishing `json:"sources,omitzero"`
	Rights     Rights     `json:"rights,omitzero"`
	Attributes Attributes `json:"attributes,omitzero"`
}

// CommandResult answers a Command.
type CommandResult struct {
	Sequence   int    `json:"sequence"`
	IsEnforced bool   `json:"enforced,omitempty"`
	Error      *Error `json:"error,omitempty"`
}

// Reaction is a member's reaction.
type Reaction struct {
	Kind string `json:"kind"`
}
