package room

import (
	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// HandleNomination notes that the member's client has accepted a media path to this node.
func (m *Member) HandleNomination() { m.recorder.HandleNomination(m.room.loop.Now()) }

func (r *Room) getCallKey(record *roster.Record) calls.Key {
	name, _ := schema.ParseSectionName(r.name)
	return calls.Key{Room: name, MemberID: record.ID, RequestID: record.RequestID}
}

// copyCall returns the member's call until now.
func (m *Member) copyCall() *calls.Call {
	r, record := m.room, &m.state.Record
	return &calls.Call{
		Key: r.getCallKey(record), Identity: record.Identity, Name: record.Name, MemberRegion: record.Region,
		IsSignallingOnly: record.IsSignallingOnly, EndTime: r.loop.GetWallTime(), Record: m.state.Call,
	}
}

// AddSample takes a worker's sample of the member's session.
func (m *Member) AddSample(sample *quality.Sample, isSilent bool) {
	record := &m.state.Call
	sample.ResolveSessionlessTiles(func(id protocol.MemberID) bool {
		sender := m.room.members.Get(id)
		return sender != nil && sender.state.Record.Publishing.Camera
	})
	m.room.holders.MarkSampled(m.state.Record.ID)
	previousID := record.Sample.Sender.MemberID
	if m.recorder.AddSample(m.room.loop.Now(), sample, isSilent); record.Sample.Sender.MemberID == previousID {
		return
	}
	record.SenderIdentity = ""
	if sender := m.room.members.Get(record.Sample.Sender.MemberID); sender != nil && sender.isLocal() {
		record.SenderIdentity = sender.state.Record.Identity
	}
}

// SetLeaveReason precedes a follower's leave of the member with id.
func (r *Room) SetLeaveReason(id protocol.MemberID, reason protocol.LeaveReason) {
	if m := r.members.Get(id); m != nil {
		m.leaveReason = reason
	}
}

// endCall adds the call of a member that has left to the node's history. leave is nil if the log lacks it.
func (m *Member) endCall(leave *roster.Change) {
	if !m.isLocal() {
		return
	}
	r, call := m.room, m.copyCall()
	// A follower's log has its own times, and no reasons.
	if call.Reason = m.leaveReason; leave != nil && !r.isFollower() {
		call.EndTime, call.Reason = leave.Time, leave.Reason
	}
	r.service.config.History.AddOwnCall(call)
	r.host.HandleCallEnd(call)
}

// SearchCalls offers the members whose media this node forwards to search, in steps, and then calls done.
func (s *Service) SearchCalls(rooms []*Room, search *calls.Search, done func()) {
	var members []*Member
	for _, r := range rooms {
		for m := range r.members.IterateValues() {
			if m.isLocal() {
				members = append(members, m)
			}
		}
	}
	eventloop.VisitInSteps(s.config.Loop, members, func(m *Member) {
		record := &m.state.Record
		search.AddOngoingCall(record.Name, record.Identity, m.room.getCallKey(record).Room, func() *calls.Call {
			call := m.copyCall()
			call.IsOngoing = true
			return call
		})
	}, func() { search.AddHistory(s.config.History, done) })
}
