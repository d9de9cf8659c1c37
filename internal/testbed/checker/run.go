package checker

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// Run is the evidence of one execution of a plan, or of one shard of it. A
// shard holds whole rooms, so that times within a room come from one clock.
type Run struct {
	Plan *scenario.Plan
	// Records may be in any order, and may cover only some rooms.
	Records      []*Record
	Faults       []Fault
	FinalRosters []FinalRoster
	// APICalls holds the calls of each room in the order of their starts.
	APICalls []APICall
	// DestroyedRooms holds, by room index, when a fault destroyed the last copy of the room's latest roster.
	DestroyedRooms map[int]time.Duration
	// StoreLosses holds, by room index, the losses that lowered its version while every node was running.
	StoreLosses map[int][]StoreLoss
	// DestroyedMessages holds, by room index, the data messages whose last copy a fault destroyed.
	DestroyedMessages map[int][]MessageLoss
	// ExcusesDestroyedRooms makes the verdict allow for those three, which only the simulator knows.
	ExcusesDestroyedRooms bool
	// HasNeededOperator means that the simulated operator retired a node or opened a generation during the run.
	HasNeededOperator bool
}

// Fault is one server fault as it happened.
type Fault struct {
	// At is when the fault took effect. With real processes, read the clock after sending the signal.
	At time.Duration
	// RecoverAt is when the fault was undone, or scenario.Forever.
	RecoverAt time.Duration
	// Action and Target are spelled as in the scenario file.
	Action, Target string
	// Nodes names every process that the fault hit.
	Nodes []string
	// StoreMembers names the store members among them.
	StoreMembers []string
	// MediaAddresses are those of the forwarding nodes among them, as clients see them.
	MediaAddresses []netip.AddrPort
	// RoomIndexes, in ascending order, limits the entry to the rooms of the shard
	// on whose clock At was read. Nil means every room.
	RoomIndexes []int
}

// IsDrain reports whether the fault is a planned move and not a failure.
func (f *Fault) IsDrain() bool { return f.Action == string(scenario.ActionDrain) }

// ListProcesses returns the names of the processes of role that the fault hit. A fault of an existing cluster names none.
func (f *Fault) ListProcesses(role string) []string {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(name string) bool { return !strings.HasPrefix(name, role+"-") })
}

// HasHit reports whether the fault hit the forwarding node that subject reaches at address.
func (f *Fault) HasHit(subject *Subject, address netip.AddrPort) bool {
	_, hasRoom := slices.BinarySearch(f.RoomIndexes, subject.Room.Index)
	return (hasRoom || f.RoomIndexes == nil) && slices.Contains(f.MediaAddresses, address)
}

// FinalRoster is a linearizable read of one room at the end of the run.
type FinalRoster struct {
	RoomIndex          int
	RequestAt, ReplyAt time.Duration
	Version            uint64
	Members            []protocol.Member
	// Changes is the stored log, or any part of it.
	Changes []protocol.RosterChange
	// Error says why the read failed, if it did.
	Error string
}

// Verdict is the outcome of checking a Run.
type Verdict struct {
	Findings
	// Subjects lists the recorded participants in plan order.
	Subjects []*Subject
	// Failovers has one entry for each fault and each receiver that it affected.
	Failovers []Failover
	// RejoiningSenderViolations is the part of the failover violations in which the
	// receiver lacked only the media of senders who were rejoining.
	RejoiningSenderViolations int
	// UnreadRooms counts the rooms whose final read failed because the scenario left the store down.
	UnreadRooms int
	// LostToLink counts the members who timed out because their own link was down.
	LostToLink int
	// DestroyedRooms counts the rooms that were excused by Run.ExcusesDestroyedRooms.
	DestroyedRooms int
	// Unfinished lists the messages and requests that were still waiting at the end. No promise limits that wait during a fault.
	Unfinished []error
}

// Check checks the five promises.
func (r *Run) Check() *Verdict {
	roomCalls := map[int][]*APICall{}
	for index := range r.APICalls {
		call := &r.APICalls[index]
		roomCalls[call.RoomIndex] = append(roomCalls[call.RoomIndex], call)
	}
	verdict := &Verdict{Subjects: r.buildSubjects(roomCalls)}
	finalRosters := make(map[int]*FinalRoster, len(r.FinalRosters))
	for index := range r.FinalRosters {
		finalRosters[r.FinalRosters[index].RoomIndex] = &r.FinalRosters[index]
	}
	for _, subject := range verdict.Subjects {
		if subject == subject.Roommates[0] {
			checkRoom(r, subject.Roommates, finalRosters[subject.Room.Index], roomCalls[subject.Room.Index], verdict)
		}
		verdict.merge(&subject.Record.Findings)
		r.checkFailovers(subject, verdict)
	}
	return verdict
}

// listRoomFaults returns the faults by room index. Every shard records its own entry for a fault, so a large run has thousands.
func (r *Run) listRoomFaults() map[int][]*Fault {
	roomFaults := map[int][]*Fault{}
	for index := range r.Faults {
		fault := &r.Faults[index]
		for _, roomIndex := range fault.RoomIndexes {
			roomFaults[roomIndex] = append(roomFaults[roomIndex], fault)
		}
		if fault.RoomIndexes == nil {
			for _, room := range r.Plan.Rooms {
				roomFaults[room.Index] = append(roomFaults[room.Index], fault)
			}
		}
	}
	return roomFaults
}

func (r *Run) buildSubjects(roomCalls map[int][]*APICall) []*Subject {
	byIndex := make([]*Subject, len(r.Plan.Participants))
	for _, record := range r.Records {
		subject := newSubject(r.Plan.Participants[record.Index], record)
		subject.isPresentAtEnd = record.EndAt >= r.Plan.Duration
		subject.applyRestrictions(roomCalls[subject.Room.Index])
		byIndex[record.Index] = subject
	}
	roomFaults := r.listRoomFaults()
	for _, room := range r.Plan.Rooms {
		var roommates []*Subject
		for _, member := range room.Members {
			if subject := byIndex[member.Index]; subject != nil {
				roommates = append(roommates, subject)
			}
		}
		for _, subject := range roommates {
			subject.Roommates, subject.Faults = roommates, roomFaults[room.Index]
			for _, tile := range subject.Record.Tiles {
				if sender := byIndex[tile.Sender]; sender != nil {
					subject.Tiles = append(subject.Tiles, newTileView(tile, sender))
				}
			}
		}
	}
	return slices.DeleteFunc(byIndex, func(subject *Subject) bool { return subject == nil })
}
