package roster

import "github.com/curvato/steadycall/protocol"

// Credentials are what a gateway has verified of a join, apart from its Record.
type Credentials struct {
	// IsExpired means that the access token had expired when the join arrived.
	IsExpired bool
	// PreviousID and PreviousRequestID are from the return token. PreviousID is 0 without one.
	PreviousID        protocol.MemberID
	PreviousRequestID string
	// Issuer is zero unless the access token is an invitation.
	Issuer protocol.Issuer
}

// IsInvitation reports whether a host has created the access token.
func (c Credentials) IsInvitation() bool { return c.Issuer != protocol.Issuer{} }

// HasSameToken reports whether other has joined with the access token of r. A record without a digest has only its period.
func (r *Record) HasSameToken(other *Record) bool {
	return r.Token == other.Token && (r.TokenDigest == "" || r.TokenDigest == other.TokenDigest)
}

// IsAdmitted reports whether a host has admitted the identity. For the releases without TokenDigest, that was any member that did not wait.
func (r *Record) IsAdmitted() bool {
	return !r.IsWaiting && (r.InheritsAdmission || r.Admission.Version != 0 || r.TokenDigest == "")
}
