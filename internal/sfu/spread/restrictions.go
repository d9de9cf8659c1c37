package spread

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// restrictionLifetime exceeds the time between two calls of CheckRestriction for a request that still waits.
	restrictionLifetime = time.Second
	// leaveAckLifetime is how long a client's acknowledgement is repeated. A section that has missed it keeps the
	// member's leave pending while it has an exposure record.
	leaveAckLifetime = 15 * time.Second
	// A section that has not answered within answerTimeout is treated like a dropped holder: the acknowledgements of its
	// members' clients then enforce a restriction too. A shorter one relies on the clients more often.
	answerTimeout = 500 * time.Millisecond
	// With more than maxUnsettledLeaves, a section is asked about every restriction.
	maxUnsettledLeaves = 1024
)

// restriction is one that the Hub's room has stored.
type restriction struct {
	wire.SectionRestriction
	startTime, checkTime eventloop.Time
	// indexes are the sections that it concerns, and answers is keyed by section.
	indexes []int
	answers map[int]wire.Enforcement
}

type leave struct {
	wire.SectionLeave
	identity string
	revision uint64
	// isAcknowledged means that the client has requested or acknowledged it.
	isAcknowledged bool
}

type leaveAck struct {
	memberID protocol.MemberID
	time     eventloop.Time
}

// CheckRestriction implements room.Host.CheckSections.
func (h *Hub) CheckRestriction(stored wire.SectionRestriction, memberIDs []protocol.MemberID) wire.Enforcement {
	result := wire.Enforcement{IsEnforced: true}
	indexes := slices.DeleteFunc(slices.Clone(h.Roster.GetWriter().GetHeader().Span.Indexes), func(index int) bool {
		return !h.getSection(index).mayServe(stored, memberIDs, false)
	})
	if len(indexes) == 0 {
		return result
	}
	r := h.findRestriction(stored.ID)
	isChanged := r == nil || !slices.Equal(r.MemberIDs, stored.MemberIDs)
	if r == nil {
		r = &restriction{startTime: h.loop.Now(), answers: map[int]wire.Enforcement{}}
		h.restrictions = append(h.restrictions, r)
	}
	r.SectionRestriction, r.indexes, r.checkTime = stored, indexes, h.loop.Now()
	var silentIndexes []int
	for _, index := range indexes {
		answer, hasAnswered := r.answers[index]
		if !hasAnswered && h.loop.Now().Sub(r.startTime) >= answerTimeout && !h.getSection(index).mayServe(stored, stored.MemberIDs, true) {
			continue
		}
		result.IsEnforced, result.Pending = result.IsEnforced && answer.IsEnforced, append(result.Pending, answer.Pending...)
		if !hasAnswered {
			silentIndexes = append(silentIndexes, index)
		}
		if isChanged && !answer.IsEnforced {
			h.getSection(index).markChanged()
		}
	}
	if len(silentIndexes) > 0 {
		result.Pending = append(result.Pending, h.listCoveredIdentities(stored, silentIndexes)...)
	}
	return result
}

// mayServe reports whether a node of the section may serve one of memberIDs, or a former member that stored covers.
// If trustsClients, it omits the acknowledged leaves.
func (s *remoteSection) mayServe(stored wire.SectionRestriction, memberIDs []protocol.MemberID, trustsClients bool) bool {
	// A member that has left since the restriction is not known by its identity, unless the restriction names that.
	coversEveryLeave := stored.CoversEveryone || len(stored.Identities) == 0
	return !s.hasSettled ||
		slices.ContainsFunc(memberIDs, func(id protocol.MemberID) bool { return s.members.Get(id) != nil }) ||
		slices.ContainsFunc(s.unsettledLeaves, func(each leave) bool {
			return (!trustsClients || !each.isAcknowledged) && (coversEveryLeave || slices.Contains(stored.Identities, each.identity))
		})
}

func (s *remoteSection) recordLeave(record *roster.Record) {
	if len(s.unsettledLeaves) == maxUnsettledLeaves {
		s.unsettledLeaves, s.hasSettled, s.minSettledRevision = nil, false, s.revision-1
	}
	added := leave{wire.SectionLeave{MemberID: record.ID}, record.Identity, s.revision, false}
	if writer := s.hub.Roster.GetWriter(); writer != nil {
		if change := writer.Committed.FindLeave(record.ID); change != nil && change.Record.RequestID == record.RequestID {
			added.Reason = change.Reason
		}
	}
	added.isAcknowledged = added.Reason == protocol.LeaveRequested || slices.Contains(s.listLeaveAcks(), record.ID)
	s.unsettledLeaves = append(s.unsettledLeaves, added)
}

// recordSettlement believes any owner of the section, since it reports a committed header.
func (s *remoteSection) recordSettlement(status *wire.SectionStatus) {
	settled, current := status.Position, s.getPosition()
	if current.Revision = settled.Revision; !status.IsSettled || settled != current || settled.Revision < s.minSettledRevision {
		return
	}
	s.hasSettled = true
	s.unsettledLeaves = slices.DeleteFunc(s.unsettledLeaves, func(each leave) bool { return each.revision <= settled.Revision })
}

// listCoveredIdentities returns those that the sections with indexes may serve without stored.
func (h *Hub) listCoveredIdentities(stored wire.SectionRestriction, indexes []int) []string {
	identities, committed := slices.Clone(stored.Identities), h.Roster.GetWriter().Committed
	addIfCovered := func(record *roster.Record) {
		if record != nil && slices.Contains(indexes, record.Section) {
			identities = append(identities, record.Identity)
		}
	}
	for _, id := range stored.MemberIDs {
		addIfCovered(committed.GetMember(id))
	}
	if stored.CoversEveryone {
		for _, change := range committed.GetLog() {
			if change.Kind == protocol.ChangeLeave && change.Reason != protocol.LeaveRequested {
				addIfCovered(&change.Record)
			}
		}
	}
	return identities
}

func (h *Hub) findRestriction(id uint64) *restriction {
	for _, r := range h.restrictions {
		if r.ID == id {
			return r
		}
	}
	return nil
}

func (h *Hub) removeStaleRestrictions() {
	h.restrictions = slices.DeleteFunc(h.restrictions, func(r *restriction) bool {
		return h.loop.Now().Sub(r.checkTime) > restrictionLifetime
	})
}

func (h *Hub) listRestrictions(index int) (waiting []wire.SectionRestriction) {
	for _, r := range h.restrictions {
		if slices.Contains(r.indexes, index) && !r.answers[index].IsEnforced {
			waiting = append(waiting, r.SectionRestriction)
		}
	}
	return waiting
}

// handleAnswers believes any owner of the section with index, since each answer follows a commit of its header.
func (h *Hub) handleAnswers(index int, answers []wire.SectionAnswer) {
	for _, answer := range answers {
		if r := h.findRestriction(answer.ID); r != nil && !r.answers[index].IsEnforced {
			r.answers[index] = answer.Enforcement
		}
	}
	if len(answers) > 0 {
		h.Roster.AdvanceEnforcement()
	}
}

// HandleLeaveAck implements the method of room.Host.
func (h *Hub) HandleLeaveAck(record *roster.Record) {
	if s := h.sections.Get(record.Section); s != nil {
		s.leaveAcks = append(s.leaveAcks, leaveAck{record.ID, h.loop.Now()})
		for index := range s.unsettledLeaves {
			if each := &s.unsettledLeaves[index]; each.MemberID == record.ID {
				each.isAcknowledged = true
			}
		}
		s.markChanged()
	}
}

func (s *remoteSection) listLeaveAcks() (ids []protocol.MemberID) {
	s.leaveAcks = slices.DeleteFunc(s.leaveAcks, func(ack leaveAck) bool { return s.hub.loop.Now().Sub(ack.time) > leaveAckLifetime })
	for _, ack := range s.leaveAcks {
		ids = append(ids, ack.memberID)
	}
	return ids
}
