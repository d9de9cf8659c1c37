package datalog

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// summary describes a run of messages without their payloads. It holds the senders' sequences, and tells exactly
// which members miss something if the payloads are unavailable.
type summary struct {
	LastIndex uint64 `json:"last"`
	// LastMemberID is that of the last message.
	LastMemberID protocol.MemberID `json:"lastMember"`
	// Broadcasts has the last message to everyone, and then the last one of any other sender.
	Broadcasts [2]broadcastMark                 `json:"broadcasts"`
	Members    map[protocol.MemberID]memberMark `json:"members,omitempty"`
	// LastAffectedID, in a loss, exempts the later members unless it is 0. LastMemberID cannot, since it must never fall.
	LastAffectedID protocol.MemberID `json:"lastAffected,omitzero"`
	// Requests is only in the summary of the expired messages, oldest first.
	Requests []expiredRequest `json:"requests,omitempty"`
}

// broadcastMark has From 0 for messages of which nothing is known.
type broadcastMark struct {
	Index        uint64            `json:"index,omitzero"`
	From         protocol.MemberID `json:"from,omitzero"`
	LastMemberID protocol.MemberID `json:"lastMember,omitzero"`
}

// memberMark has short JSON names, because a summary can have thousands.
type memberMark struct {
	// Sequence and SentIndex are those of the member's last message.
	Sequence  uint32 `json:"q,omitzero"`
	SentIndex uint64 `json:"s,omitzero"`
	// ReceivedIndex is that of the last message of another member that names this one as a recipient.
	ReceivedIndex uint64 `json:"r,omitzero"`
}

// newLossRecord returns the placeholder of unknown messages up to index, for the members up to lastMemberID.
func newLossRecord(index uint64, lastMemberID protocol.MemberID) record {
	lost := &summary{LastIndex: index, LastMemberID: lastMemberID}
	lost.addBroadcast(broadcastMark{Index: index, LastMemberID: lastMemberID})
	return newPlaceholder(lost)
}

func newPlaceholder(messages *summary) record {
	placeholder := record{summary: messages, byteCount: messageOverheadBytes}
	placeholder.Data.Index, placeholder.LastMemberID = messages.LastIndex, messages.LastMemberID
	return placeholder
}

// addRecord takes the record that follows the summarized ones.
func (s *summary) addRecord(added *record) {
	if added.summary != nil {
		s.addSummary(added.summary)
		return
	}
	data := &added.Data
	s.LastIndex, s.LastMemberID = data.Index, added.LastMemberID
	s.addMark(data.From, memberMark{Sequence: data.Sequence, SentIndex: data.Index})
	if len(data.To) == 0 {
		s.addBroadcast(broadcastMark{data.Index, data.From, added.LastMemberID})
	}
	for _, recipient := range data.To {
		if recipient != data.From && recipient <= added.LastMemberID {
			s.addMark(recipient, memberMark{ReceivedIndex: data.Index})
		}
	}
}

func (s *summary) addSummary(later *summary) {
	s.LastIndex, s.LastMemberID = later.LastIndex, later.LastMemberID
	for _, mark := range slices.Backward(later.Broadcasts[:]) {
		if mark.Index != 0 {
			s.addBroadcast(mark)
		}
	}
	for member, mark := range later.Members {
		s.addMark(member, mark)
	}
}

func (s *summary) addBroadcast(mark broadcastMark) {
	if mark.From != s.Broadcasts[0].From {
		s.Broadcasts[1] = s.Broadcasts[0]
	}
	s.Broadcasts[0] = mark
}

func (s *summary) addMark(member protocol.MemberID, added memberMark) {
	if s.Members == nil {
		s.Members = map[protocol.MemberID]memberMark{}
	}
	mark := s.Members[member]
	s.Members[member] = memberMark{
		max(mark.Sequence, added.Sequence), max(mark.SentIndex, added.SentIndex), max(mark.ReceivedIndex, added.ReceivedIndex),
	}
}

// getLastReceivedIndex returns the index of the last message of another member for member, or 0.
func (s *summary) getLastReceivedIndex(member protocol.MemberID) uint64 {
	index := s.Members[member].ReceivedIndex
	for _, mark := range s.Broadcasts {
		if mark.From != member && member <= mark.LastMemberID {
			index = max(index, mark.Index)
		}
	}
	return index
}

// concerns reports whether a message after index is from or for member.
func (s *summary) concerns(member protocol.MemberID, index uint64) bool {
	return s.Members[member].SentIndex > index || s.getLastReceivedIndex(member) > index
}

func (s *summary) removeFormerMembers(isMember func(protocol.MemberID) bool) {
	maps.DeleteFunc(s.Members, func(member protocol.MemberID, _ memberMark) bool { return !isMember(member) })
}
