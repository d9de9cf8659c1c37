package gateway

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// renewedTokenLifetime covers the retries of one join, and the clock skew between two gateways.
const renewedTokenLifetime = 2 * time.Minute

// RenewToken exchanges the resume token of a present or recent member for an access token with that member's
// identity, name and latest rights. It lets a client return after a reload or a sleep that outlasted its own token.
func (g *Gateway) RenewToken(resumeToken string, done func(accessToken string, err *protocol.Error)) {
	claims, refusal := g.config.Keyring.VerifyResumeToken(resumeToken)
	if refusal != nil {
		done("", refusal)
		return
	}
	g.runAfterStatusExchange(func() {
		g.store.Execute(roster.NewReadTransaction(claims.Room), func(result store.Result, err error) {
			var state *roster.State
			if err == nil {
				state, err = roster.ParseState(result)
			}
			if err != nil {
				done("", newUnavailable("the room's roster cannot be read from the store"))
				return
			}
			done(g.signRenewedToken(claims, state))
		})
	}, func(err *protocol.Error) { done("", err) })
}

func (g *Gateway) signRenewedToken(claims protocol.ResumeClaims, state *roster.State) (string, *protocol.Error) {
	now, record := g.loop.GetWallTime().ToStandard(), state.GetMember(claims.MemberID)
	leave := state.FindReversibleLeave(claims.MemberID)
	if leave != nil && now.Sub(leave.Time.ToStandard()) <= roster.Retention {
		record = &leave.Record
	}
	if record == nil || record.RequestID != claims.RequestID {
		return "", &protocol.Error{Code: protocol.ErrorLeft, Message: fmt.Sprintf(
			"member %d left over %s ago, was removed or replaced, or the room was ended", claims.MemberID, roster.Retention)}
	}
	// With the original issue time, every removal that covers the original token covers this one.
	token, err := g.config.Keyring.SignAccessTokenAt(protocol.AccessClaims{
		Room: claims.Room, Identity: record.Identity, Name: record.Name, Rights: record.Rights,
	}, time.UnixMilli(record.Token.IssueMillis), now.Add(renewedTokenLifetime))
	if err != nil {
		return "", newBadRequest("member %d: %v", claims.MemberID, err)
	}
	return token, nil
}
