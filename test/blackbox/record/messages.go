package record

// The types of this file follow docs/protocol.md and docs/server-api.md. They are not the product's own types, so
// that a mistake in those shows as a difference.

// Publishing lists the sources that are on.
type Publishing struct {
	Microphone bool `json:"microphone"`
	Camera     bool `json:"camera"`
	Screen     bool `json:"screen"`
}

// Member is a roster entry.
type Member struct {
	ID         uint32     `json:"id"`
	Identity   string     `json:"identity"`
	Publishing Publishing `json:"publishing"`

	IsHost         bool       `json:"host,omitempty"`
	MissingRights  Rights     `json:"missingRights,omitzero"`
	IsWaiting      bool       `json:"waiting,omitempty"`
	IsAudience     bool       `json:"audience,omitempty"`
	BlockedSources Publishing `json:"blockedSources,omitzero"`
	HandVersion    uint64     `json:"handVersion,omitempty"`
	Attributes     Attributes `json:"attributes,omitzero"`
}

// Change is a roster change.
type Change struct {
	Version uint64    `json:"version"`
	Kind    string    `json:"kind"`
	Reason  string    `json:"reason,omitempty"`
	Member  Member    `json:"member"`
	Room    RoomState `json:"room,omitzero"`
}

// ClientMessage has exactly one field that is not nil.
type ClientMessage struct {
	Join     *Join     `json:"join,omitempty"`
	Resume   *Resume   `json:"resume,omitempty"`
	Update   *Update   `json:"update,omitempty"`
	Data     *Data     `json:"data,omitempty"`
	Sync     *Sync     `json:"sync,omitempty"`
	Applied  *Applied  `json:"applied,omitempty"`
	Leave    *Leave    `json:"leave,omitempty"`
	Ping     *struct{} `json:"ping,omitempty"`
	Command  *Command  `json:"command,omitempty"`
	Reaction *Reaction `json:"reaction,omitempty"`
}

// Join asks for a roster entry.
type Join struct {
	Token            string `json:"token"`
	RequestID        string `json:"requestId"`
	Attempt          int    `json:"attempt"`
	IsSignallingOnly bool   `json:"signallingOnly"`
}

// Resume attaches a new connection to a member.
type Resume struct {
	ResumeToken   string `json:"resumeToken"`
	Attempt       int    `json:"attempt"`
	RosterVersion uint64 `json:"rosterVersion"`
	DataIndex     uint64 `json:"dataIndex"`
}

// Update declares the sources that are on.
type Update struct {
	Sequence        int        `json:"sequence"`
	Publishing      Publishing `json:"publishing"`
	RequestVersions struct {
		Microphone uint64 `json:"microphone"`
		Camera     uint64 `json:"camera"`
	} `json:"requestVersions"`
}

// Data is a data message in either direction.
type Data struct {
	From         uint32   `json:"from,omitempty"`
	Index        uint64   `json:"index,omitempty"`
	Sequence     int      `json:"sequence,omitempty"`
	FirstPending int      `json:"firstPending,omitempty"`
	To           []uint32 `json:"to,omitempty"`
	Text         string   `json:"text"`
	Reliable     *bool    `json:"reliable,omitempty"`
}

// IsReliable reports whether the message goes through the store, which is the default.
func (d *Data) IsReliable() bool { return d.Reliable == nil || *d.Reliable }

// Sync asks for the changes after a version.
type Sync struct {
	AcceptsRange  bool   `json:"acceptsRange,omitempty"`
	RosterVersion uint64 `json:"rosterVersion"`
}

// Applied acknowledges a confirmation, a mute or a leave.
type Applied struct {
	RosterVersion uint64 `json:"rosterVersion"`
	IsConfirmed   bool   `json:"confirmed,omitempty"`
	HasLeft       bool   `json:"left,omitempty"`
}

// Leave ends a membership. With a token, it cancels a join.
type Leave struct {
	Token     string `json:"token,omitempty"`
	RequestID string `json:"requestId,omitempty"`
}

// ServerMessage has at most one field that is not nil.
type ServerMessage struct {
	Joined        *Joined        `json:"joined,omitempty"`
	Roster        *Roster        `json:"roster,omitempty"`
	Ack           *Ack           `json:"ack,omitempty"`
	Data          *Data          `json:"data,omitempty"`
	DataGap       *DataGap       `json:"dataGap,omitempty"`
	Heartbeat     *Heartbeat     `json:"heartbeat,omitempty"`
	Error         *Error         `json:"error,omitempty"`
	CommandResult *CommandResult `json:"commandResult,omitempty"`
	Audience      *Audience      `json:"audience,omitempty"`
	Speakers      *struct{}      `json:"speakers,omitempty"`
	Reactions     *struct{}      `json:"reactions,omitempty"`
}

// Joined answers a join or resume.
type Joined struct {
	MemberID       uint32    `json:"memberId"`
	ResumeToken    string    `json:"resumeToken,omitempty"`
	Generation     string    `json:"generation,omitempty"`
	RosterVersion  uint64    `json:"rosterVersion"`
	Members        []Member  `json:"members,omitempty"`
	RoomState      RoomState `json:"roomState,omitzero"`
	Audience       Audience  `json:"audience,omitzero"`
	IsReset        bool      `json:"reset,omitempty"`
	IsProvisional  bool      `json:"provisional,omitempty"`
	IsConfirmation bool      `json:"confirmation,omitempty"`
}

// Roster carries roster changes.
type Roster struct {
	Changes []Change `json:"changes"`
	Range   Range    `json:"range,omitzero"`
}

// Range covers the versions that Roster.Changes omits, because they concern only the audience.
type Range struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// Covers reports whether a client at version can apply the changes despite their gaps.
func (r Range) Covers(version uint64) bool { return r.After <= version && version < r.Through }

// Audience counts the viewers.
type Audience struct {
	Count       int `json:"count"`
	RaisedHands int `json:"raisedHands"`
}

// Ack acknowledges an update or a leave.
type Ack struct {
	UpdateSequence int    `json:"updateSequence,omitempty"`
	HasLeft        bool   `json:"left,omitempty"`
	RosterVersion  uint64 `json:"rosterVersion"`
}

// DataGap announces missing data messages.
type DataGap struct {
	Index uint64 `json:"index"`
}

// Heartbeat answers a ping.
type Heartbeat struct {
	RosterVersion uint64 `json:"rosterVersion"`
}

// Error is a refusal.
type Error struct {
	Code         string `json:"code"`
	Message      string `json:"message,omitempty"`
	LeaveReason  string `json:"leaveReason,omitempty"`
	IsFatal      bool   `json:"fatal,omitempty"`
	RetryAfterMs int    `json:"retryAfterMs,omitempty"`
}

// Reply has the fields of the server API's replies about a room.
type Reply struct {
	Generation    string    `json:"generation,omitempty"`
	RosterVersion uint64    `json:"rosterVersion,omitempty"`
	Members       []Member  `json:"members,omitempty"`
	Changes       []Change  `json:"changes,omitempty"`
	RoomState     RoomState `json:"roomState,omitzero"`
	IsEnforced    bool      `json:"enforced,omitempty"`
	Pending       []string  `json:"pending,omitempty"`
	Message       string    `json:"message,omitempty"`
}

// WebhookBody is the JSON of a webhook.
type WebhookBody struct {
	Kind          string    `json:"kind"`
	Room          string    `json:"room"`
	Generation    string    `json:"generation"`
	RosterVersion uint64    `json:"rosterVersion"`
	Reason        string    `json:"reason,omitempty"`
	Member        Member    `json:"member"`
	RoomState     RoomState `json:"roomState,omitzero"`
}
