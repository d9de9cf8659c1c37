package cpu

import "time"

// Costs are the CPU times of a node's work on one kind of machine, with the kernel's part.
type Costs struct {
	// IdleCores is what the machine uses with no session. SessionCores is what each owned session adds to its worker.
	IdleCores, SessionCores float64
	// Packet is the cost of one datagram, sent or received.
	Packet time.Duration
	// Segment is the cost of one TCP segment, sent or received, and Envelope that of coding and handling one message.
	Segment, Envelope time.Duration
	// Description is the cost of building or parsing an offer or answer, and MemberState that of one replicated member.
	Description, MemberState time.Duration
	// Promotion is the cost of starting to forward to one inherited session.
	Promotion time.Duration
	// MediaHandshake is the cost of a new session's ICE and DTLS.
	MediaHandshake time.Duration
	// Connection is what a new connection between processes costs each end.
	Connection time.Duration
}

// The kinds of machine. journal/cpu-model.md gives the source of each figure.
var (
	// NativeCosts are those of a process on a server's cores, as in a load test.
	NativeCosts = Costs{
		IdleCores: 0.01, Packet: 3 * time.Microsecond, Segment: 15 * time.Microsecond, Envelope: 10 * time.Microsecond,
		Description: 400 * time.Microsecond, MemberState: 30 * time.Microsecond, Promotion: 200 * time.Microsecond,
		MediaHandshake: 1500 * time.Microsecond, Connection: time.Millisecond,
	}
	// SmallVMCosts are those of a small virtual machine whose network is a tunnel.
	SmallVMCosts = Costs{
		IdleCores: 0.34, SessionCores: 0.0031, Packet: 3 * time.Microsecond,
		Segment: 114 * time.Microsecond, Envelope: 30 * time.Microsecond,
		Description: 1500 * time.Microsecond, MemberState: 100 * time.Microsecond, Promotion: time.Millisecond,
		MediaHandshake: 7 * time.Millisecond, Connection: 6800 * time.Microsecond,
	}
)
