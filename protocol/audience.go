package protocol

import (
	"fmt"
	"strings"
)

// AudiencePageSize is the largest number of members in an AudiencePage.
const AudiencePageSize = 100

// Audience counts the members that have Member.IsAudience. It is sent within about a second of a change.
type Audience struct {
	Count           int `json:"count"`
	RaisedHandCount int `json:"raisedHands,omitempty"`
}

// AudienceQuery selects members of the audience, for ActionListAudience.
type AudienceQuery struct {
	// Search is a substring of the identity or name, in any case.
	Search string `json:"search,omitempty"`
	// HasRaisedHand selects the members with a raised hand, in the order of their HandVersion. The order is otherwise by ID.
	HasRaisedHand bool `json:"raisedHand,omitempty"`
	// After is the Next of the previous page, or 0.
	After uint64 `json:"after,omitempty"`
}

// AudiencePage answers an AudienceQuery.
type AudiencePage struct {
	Members []Member `json:"members"`
	// Next is 0 on the last page.
	Next uint64 `json:"next,omitempty"`
}

// GetSortKey returns the position of member in the query's order, or 0 if the query does not select it.
func (q AudienceQuery) GetSortKey(member *Member) uint64 {
	key := uint64(member.ID)
	if q.HasRaisedHand {
		key = member.HandVersion
	}
	containsSearch := func(text string) bool { return strings.Contains(strings.ToLower(text), strings.ToLower(q.Search)) }
	if !member.IsAudience || key <= q.After || q.Search != "" && !containsSearch(member.Identity) && !containsSearch(member.Name) {
		return 0
	}
	return key
}

func (q AudienceQuery) validate() *Error {
	if len(q.Search) > MaxNameBytes {
		return &Error{Code: ErrorTooLarge, Message: fmt.Sprintf("command.query.search has %d bytes, the limit is %d", len(q.Search), MaxNameBytes)}
	}
	return nil
}
