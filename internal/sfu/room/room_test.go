package room_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

// absentMedia is the Media of a member without a session, and absentHolders the Holders of a room without standbys.
type (
	absentMedia   struct{}
	absentHolders struct{}
)

func (absentMedia) Update()                                    {}
func (absentMedia) End()                                       {}
func (absentMedia) Remove()                                    {}
func (absentMedia) RunTick()                                   {}
func (absentMedia) HandleAttach(*wire.Attach)                  {}
func (absentMedia) HandleReturn()                              {}
func (absentMedia) HandleConfirmation()                        {}
func (absentMedia) HandleDetach()                              {}
func (absentMedia) HandleRequest(*protocol.ClientMessage) bool { return false }
func (absentMedia) IsConnected() bool                          { return false }
func (absentMedia) IsSettled(uint64) bool                      { return false }
func (absentMedia) IsOfLaterOwner(uint64) bool                 { return false }
func (absentMedia) QueryStats(func(wire.MemberStats))          {}

func (absentHolders) MarkSampled(protocol.MemberID)       {}
func (absentHolders) MarkChanged(protocol.MemberID, bool) {}
func (absentHolders) SendChanges()                        {}
func (absentHolders) CheckStandbys()                      {}
func (absentHolders) IsAppointing() bool                  { return false }
func (absentHolders) RunAfterReplication(done func())     { done() }
func (absentHolders) RunAfterReplicatedCommit(func())     {}
func (absentHolders) RequestVersionAcks(uint64)           {}
func (absentHolders) ScheduleCopies()                     {}
func (absentHolders) ReplicateMessageCommit()             {}

// testOwner is the Host and the Network of one Room with one gateway.
type testOwner struct {
	*room.Room
	store  memstore.Client
	link   *gatewaylink.Link
	member *room.Member
	joined []protocol.Joined
	// closedIDs are the connections that have been sent a final message.
	closedIDs []uint64
}

func (o *testOwner) HandleUnreplicatedMember(protocol.MemberID, bool)   {}
func (o *testOwner) HandleCountChange()                                 {}
func (o *testOwner) AdmitRoom(*wire.Attach, func(*protocol.Error)) bool { return true }
func (o *testOwner) AdmitMember(*wire.Attach) room.Admission            { return room.Admission{} }
func (o *testOwner) HandleLeaveAck(*roster.Record)                      {}
func (o *testOwner) MayHaveCutOffOwner(eventloop.RunningTime) bool      { return false }
func (o *testOwner) IsDeferringJoins() bool                             { return false }

func (o *testOwner) CheckSections(wire.SectionRestriction, []protocol.MemberID) wire.Enforcement {
	return wire.Enforcement{IsEnforced: true}
}

func (o *testOwner) AddMember(_ *roster.Record, member *room.Member) room.Media {
	o.member = member
	return absentMedia{}
}

func (o *testOwner) Send(_ string, envelope *wire.Envelope) {
	if envelope.Attached != nil {
		o.joined = append(o.joined, envelope.Attached.Joined)
	} else if delivery := envelope.Delivery; delivery != nil && delivery.IsFinal {
		o.closedIDs = append(o.closedIDs, delivery.AttachmentIDs...)
	}
}

func newGrant(epoch profile.Epoch) roster.Grant { return roster.Grant{Address: "node", Epoch: epoch} }

// newOwner returns the owner with epoch, whose claim has not started.
func newOwner(target memstore.Client, epoch profile.Epoch) *testOwner {
	o, loop := &testOwner{store: target}, target.Loop
	monitor := liveness.New(loop, o, func() {})
	gateways := gatewaylink.New(gatewaylink.Config{Loop: loop, Monitor: monitor, Network: o})
	o.link = gateways.Open("gateway", 1)
	o.Room = room.NewService(room.Config{
		Loop: loop, GetRunningTime: monitor.GetRunningTime, Gateways: gateways, NewGrant: newGrant,
		Clock:             storeclock.NewReader(loop, target),
		GetGeneration:     func() generation.Record { return generation.Record{IsInitial: true} },
		IsStoreFailing:    func() bool { return false },
		IsStoreRecovering: func() bool { return false },
		SettleOutage:      func() {},
		History:           calls.NewHistory(loop, slog.New(slog.DiscardHandler)),
		DataKeys:          &datakey.Keyring{},
		GetMirror:         func(string) *datalog.Mirror { return &datalog.Mirror{} },
	}).NewRoom("room", epoch, slog.New(slog.DiscardHandler), o, absentHolders{})
	return o
}

func (o *testOwner) claimRoom(epoch profile.Epoch) {
	roster.ReadHeader(o.store, "room", func(header roster.Header, _ error) {
		roster.Claim(o.store.Loop, o.store, header, newGrant(epoch), func(writer *roster.Writer, _ error) {
			o.ReconcileMembers(writer, func() {
				o.SetWriter(writer)
				o.LoadRoster()
			})
		})
	})
	o.store.Loop.RunFor(time.Second)
}

// attachClient joins if id is 0, and otherwise resumes. The connection's ID is attempt.
func (o *testOwner) attachClient(id protocol.MemberID, attempt uint32) {
	record := roster.Record{Member: protocol.Member{ID: id, Identity: "alice"}, RequestID: "join", JoinAttempt: 1}
	o.AddConnection(o.link, &wire.Attach{AttachmentID: uint64(attempt), Member: record, Attempt: attempt, TokenAttempt: 1, Cursor: wire.Cursor{RosterVersion: uint64(id)}})
}

func newOwnerWithMember(t *testing.T) (*testOwner, protocol.MemberID) {
	t.Helper()
	o := newOwner(memstore.Client{Database: memstore.New(), Loop: eventloop.New(eventloop.Time(time.Hour))}, 1)
	o.claimRoom(1)
	if o.attachClient(0, 1); len(o.joined) != 0 {
		t.Fatal("the join was answered before its commit")
	}
	o.store.Loop.RunFor(time.Second)
	if len(o.joined) != 1 || o.joined[0].IsProvisional {
		t.Fatalf("expected one confirmed Joined, actual %+v", o.joined)
	}
	return o, o.joined[0].MemberID
}

func TestEarlierAttemptNeverDisplacesALaterOne(t *testing.T) {
	o, id := newOwnerWithMember(t)
	o.attachClient(id, 3)
	o.store.Loop.RunFor(time.Second)
	o.attachClient(id, 2)
	o.store.Loop.RunFor(time.Second)
	if attempt := o.member.GetConnection().Request.Attempt; attempt != 3 || !slices.Equal(o.closedIDs, []uint64{1, 2}) {
		t.Errorf("expected attempt 3 to remain and 1 and 2 to close, actual %d and %v", attempt, o.closedIDs)
	}
}

func TestResumeAfterATakeoverIsProvisionalUntilTheClaim(t *testing.T) {
	first, id := newOwnerWithMember(t)
	second := newOwner(first.store, 2)
	second.Inherit(first.GetVersion(), wire.DataStatus{})
	second.InheritMember(first.member.GetState(), 0)
	second.attachClient(id, 2)
	second.store.Loop.RunFor(time.Minute)
	if len(second.joined) != 1 || !second.joined[0].IsProvisional {
		t.Fatalf("before the claim: expected one provisional Joined, actual %+v", second.joined)
	}
	second.claimRoom(2)
	if len(second.joined) != 2 || !second.joined[1].IsConfirmation || second.joined[1].IsProvisional {
		t.Errorf("after the claim: expected a confirmation, actual %+v", second.joined)
	}
}

func TestDetachedMemberLeavesOnlyAfterItsTimeout(t *testing.T) {
	o, _ := newOwnerWithMember(t)
	o.store.Loop.RunEvery(time.Second, o.RunTick)
	o.link.Break()
	if o.store.Loop.RunFor(room.MemberTimeout); o.IsEmpty() {
		t.Fatal("the member left within MemberTimeout")
	}
	if o.store.Loop.RunFor(2 * time.Second); !o.IsEmpty() {
		t.Error("the member has not left 2 s after MemberTimeout")
	}
}

func (*testOwner) HandleCallEnd(*calls.Call) {}
