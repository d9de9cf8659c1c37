package protocol

import (
	"fmt"
	"time"
	"unicode/utf8"
)

const (
	// MaxReactionBytes bounds Reaction.Kind. The longest emoji sequences have 35 bytes.
	MaxReactionBytes = 40
	// MaxReactionBurst is how many reactions a connection may send at once.
	MaxReactionBurst = 10
	// ReactionInterval is the time in which it regains one of those.
	ReactionInterval = 200 * time.Millisecond
)

// Reaction is a transient signal to every member. It needs the data right, has no reply, and is not stored.
type Reaction struct {
	// Kind is chosen by the application, and is usually an emoji.
	Kind string `json:"kind"`
}

// Validate returns an Error unless Kind is UTF-8 text of 1 to MaxReactionBytes bytes.
func (r *Reaction) Validate() *Error {
	switch {
	case len(r.Kind) > MaxReactionBytes:
		return &Error{Code: ErrorTooLarge, Message: fmt.Sprintf("reaction.kind has %d bytes, the limit is %d", len(r.Kind), MaxReactionBytes)}
	case r.Kind == "" || !utf8.ValidString(r.Kind):
		return &Error{Code: ErrorBadRequest, Message: fmt.Sprintf("reaction.kind is %q, expected UTF-8 text", r.Kind)}
	}
	return nil
}

// Reactions has those that the room has received since its previous Reactions, the recipient's own included.
type Reactions struct {
	Counts []ReactionCount `json:"counts"`
}

// ReactionCount sums the reactions of one Kind.
type ReactionCount struct {
	Kind  string `json:"kind"`
	Count int    `json:"count"`
	// From lists the distinct senders. It is absent in a large room.
	From []MemberID `json:"from,omitempty"`
}
