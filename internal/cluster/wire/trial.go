package wire

import "github.com/curvato/steadycall/protocol"

// Fault is what a node suspects of itself.
type Fault uint8

// The faults.
const (
	// FaultConnection means that clients connect to its standbys, and not to it.
	FaultConnection Fault = iota
	// FaultLoss means that it loses more packets to its clients than its standbys do.
	FaultLoss
	// FaultSizeLimit means that only its large packets are lost.
	FaultSizeLimit
	// FaultStore and FaultGateways mean that only other nodes reach the store, or any gateway.
	FaultStore
	FaultGateways
	FaultCount
)

// Trial accompanies a handover, and asks the new owner whether the room is free of Fault there.
type Trial struct {
	Fault Fault
	// MemberIDs is a sample of the members whose media the fault affects.
	MemberIDs []protocol.MemberID
	// IsWidespread means that most clients of several rooms have shown the fault, so several rooms are tried at once.
	IsWidespread bool
}

// TrialOutcome is the answer to a Trial.
type TrialOutcome uint8

// The outcomes.
const (
	// TrialInconclusive means that the room has shown nothing, as when its affected members have left.
	TrialInconclusive TrialOutcome = iota
	TrialHelped
	TrialFailed
	// TrialTooSlow means that the members answer the new owner, and their handshakes have not ended in time.
	TrialTooSlow
)

// TrialResult goes to the room's previous owner.
type TrialResult struct {
	Room    string
	Outcome TrialOutcome
}
