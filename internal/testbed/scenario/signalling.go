package scenario

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// minMessageBytes holds the sender's index and the sequence, which make each text unique.
const minMessageBytes = 20

// Signalling is the traffic of a room beside its joins, leaves and media. The zero value adds none.
type Signalling struct {
	// MessageInterval is between two reliable data messages of one member; zero means that it sends none.
	MessageInterval Range[time.Duration]
	MessageBytes    int
	// ResumeInterval is between two resets of one member's signalling connection; zero means never.
	ResumeInterval Range[time.Duration]
	Requests       []Request
	Cutoff         Cutoff
}

// Cutoff puts the first MemberCount members of a room on their node's side of a partition. They reach only the
// node that sent them media last, and open no signalling connection.
type Cutoff struct {
	At, RecoverAfter time.Duration
	MemberCount      int
	// KeepsGateway means that their open signalling connections continue.
	KeepsGateway bool
}

// FindCutoff returns the Cutoff of the participant's room, if it covers the participant.
func (p *Participant) FindCutoff() (cutoff Cutoff, isFound bool) {
	cutoff, members := p.Room.Signalling.Cutoff, p.Room.Members
	return cutoff, slices.Contains(members[:min(len(members), cutoff.MemberCount)], p)
}

// Operation is an operation of the server API.
type Operation string

// The operations. A scenario cannot request OperationRead, which polls each room that has a Request.
const (
	OperationMute   Operation = "mute"
	OperationBlock  Operation = "block"
	OperationRemove Operation = "remove"
	OperationEnd    Operation = "end"
	// OperationPromote and OperationDemote add and remove the publish right of a member of the audience.
	OperationPromote Operation = "promote"
	OperationDemote  Operation = "demote"
	OperationRead    Operation = "members"
)

// ChangesRole reports whether o moves its target into or out of the audience.
func (o Operation) ChangesRole() bool { return o == OperationPromote || o == OperationDemote }

// Request is a call of the server API, which is repeated until it is confirmed. A mute or block covers every source.
type Request struct {
	At        time.Duration
	Operation Operation
	// MemberIndex is the position in Room.Members of the target, which an end lacks.
	MemberIndex int
}

func readSignalling(v value) Signalling {
	signalling := Signalling{MessageBytes: minMessageBytes}
	readInterval := newRangeReader(newDurationReader(minPeriod))
	v.readFields(fields{
		"message_interval": assign(&signalling.MessageInterval, readInterval),
		"message_bytes":    assign(&signalling.MessageBytes, newIntegerReader(minMessageBytes, protocol.MaxDataBytes)),
		"resume_interval":  assign(&signalling.ResumeInterval, readInterval),
		"cutoff": func(v value) {
			v.readFields(fields{
				"at":            assign(&signalling.Cutoff.At, readDuration),
				"recover_after": assign(&signalling.Cutoff.RecoverAfter, newDurationReader(minPeriod)),
				"members":       assign(&signalling.Cutoff.MemberCount, newIntegerReader(1, maxRoomSize)),
				"keeps_gateway": assign(&signalling.Cutoff.KeepsGateway, readBool),
			}, "at", "recover_after", "members")
		},
		"requests": func(v value) {
			for _, item := range v.listItems() {
				var request Request
				item.readFields(fields{
					"at": assign(&request.At, readDuration),
					"operation": assign(&request.Operation, newEnumReader(OperationMute, OperationBlock, OperationRemove, OperationEnd,
						OperationPromote, OperationDemote)),
					"member": assign(&request.MemberIndex, newIntegerReader(0, maxRoomSize-1)),
				}, "at", "operation")
				signalling.Requests = append(signalling.Requests, request)
			}
		},
	})
	return signalling
}

// checkRequestTargets refuses a request for a member that some room of the group lacks. v is its "signalling" key.
func (g *RoomGroup) checkRequestTargets(v value) {
	for _, request := range g.Signalling.Requests {
		if slices.ContainsFunc(g.Sizes, func(size Weighted[int]) bool { return request.MemberIndex >= size.Value }) {
			v.fail("a request has member %d, expected less than the room's size", request.MemberIndex)
		}
		if request.Operation.ChangesRole() && slices.ContainsFunc(g.Sizes, func(size Weighted[int]) bool {
			return request.MemberIndex < size.Value-g.Audience
		}) {
			v.fail("a %s request has member %d, expected one of the audience, which is the last %d", request.Operation, request.MemberIndex, g.Audience)
		}
	}
}
