// Package webhook posts signed room and member events to the operator's application.
package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// Event is the body of one request.
type Event struct {
	// Type is room.started, member.joined, member.updated, member.left or room.finished.
	Type string    `json:"type"`
	Time time.Time `json:"time"`
	Room string    `json:"room"`
	// RosterVersion orders the events of a room. A gap means that an event is late or lost.
	RosterVersion uint64 `json:"rosterVersion"`
	// MemberCount is the size of the roster at RosterVersion.
	MemberCount int                  `json:"memberCount"`
	Member      *protocol.Member     `json:"member,omitempty"`
	Reason      protocol.LeaveReason `json:"reason,omitempty"`
}

var memberEventTypes = map[protocol.ChangeKind]string{
	protocol.ChangeJoin:   "member.joined",
	protocol.ChangeUpdate: "member.updated",
	protocol.ChangeLeave:  "member.left",
}

// ListEvents returns the events for a committed change, after which room has memberCount members.
func ListEvents(now time.Time, room string, change protocol.RosterChange, memberCount int) []Event {
	roomEvent := Event{Time: now.UTC(), Room: room, RosterVersion: change.Version, MemberCount: memberCount}
	memberEvent := roomEvent
	memberEvent.Type, memberEvent.Member, memberEvent.Reason = memberEventTypes[change.Kind], &change.Member, change.Reason
	switch {
	case change.Kind == protocol.ChangeJoin && memberCount == 1:
		roomEvent.Type = "room.started"
		return []Event{roomEvent, memberEvent}
	case change.Kind == protocol.ChangeLeave && memberCount == 0:
		roomEvent.Type = "room.finished"
		return []Event{memberEvent, roomEvent}
	}
	return []Event{memberEvent}
}

// computeSignature returns the Webhook-Signature header of a request.
func computeSignature(secret []byte, id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}
