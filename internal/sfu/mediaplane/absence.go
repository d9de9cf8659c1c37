package mediaplane

import "github.com/curvato/steadycall/internal/platform/eventloop"

// ProbeAbsence asks an owner about a client that is offline. It yields AbsenceProbed.
type ProbeAbsence struct {
	Key        SessionKey
	SendsCheck bool
	// IsForProof means that the result continues or ends a proof of absence.
	IsForProof bool
}

// AbsenceProbed answers ProbeAbsence at once.
type AbsenceProbed struct {
	Key  SessionKey
	Time eventloop.Time
	// ReceiveTime is that of the client's latest packet of any kind in this session, or 0.
	ReceiveTime eventloop.Time
	// UnansweredTime is since when the client has answered no check on a path that had worked, or 0.
	UnansweredTime eventloop.Time
	// IsForProof is that of the command.
	IsForProof bool
	// IsChecked means that a check was sent to an address that has answered before, or that its consent has expired.
	IsChecked bool
}

func (ProbeAbsence) isCommand() {}
func (AbsenceProbed) isEvent()  {}
