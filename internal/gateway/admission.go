package gateway

import (
	"cmp"
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

const (
	// DefaultMaxConnections is the default of Config.MaxConnections.
	DefaultMaxConnections = 50_000
	// Up to a quarter of Config.MaxConnections, and at least minUnauthenticatedLimit, may be without an accepted
	// token. A lower limit closes some of the connections that arrive together from a failed gateway.
	minUnauthenticatedLimit = 1024
	// A full gateway redirects a join's first maxRedirectedAttempt attempts with the short delay, since the next one
	// probably reaches another gateway. A higher limit adds connections and commits while all gateways are full.
	maxRedirectedAttempt                 = 3
	redirectRetryMillis, fullRetryMillis = 10, 1000
)

// handleJoin routes the connection, at once or after its room's owner has answered.
func (c *Connection) handleJoin(join *protocol.Join) *protocol.Error {
	g := c.gateway
	now := g.loop.GetWallTime().ToStandard()
	claims, period, err := g.config.Keyring.ParseAccessToken(join.Token, now)
	if err != nil {
		return err
	}
	if join.IsEarly {
		if g.mustAwaitRepetition(&claims) {
			return nil
		}
		c.earlyRequestID = join.RequestID
	}
	refusal := period.CheckExpiry(now)
	credentials := roster.Credentials{IsExpired: refusal != nil, Issuer: claims.Issuer}
	if join.ReturnToken != "" {
		if previous, err := g.config.Keyring.VerifyResumeToken(join.ReturnToken); err == nil && previous.Room == claims.Room {
			credentials.PreviousID, credentials.PreviousRequestID = previous.MemberID, previous.RequestID
		}
	}
	find := wire.AdminRequest{Action: wire.AdminFindJoin, Room: claims.Room, Identity: claims.Identity, RequestID: join.RequestID}
	if credentials.IsExpired {
		find.PreviousID, find.PreviousRequestID, find.Attempt = credentials.PreviousID, credentials.PreviousRequestID, join.Attempt
	}
	// A resume needs no admission: a member has one connection at a time, and would lose its call without it.
	if refusal == nil && g.routedCount >= g.config.MaxConnections {
		refusal = &protocol.Error{
			Code: protocol.ErrorNoCapacity, IsFatal: true, RetryAfterMillis: fullRetryMillis,
			Message: fmt.Sprintf("the gateway is at its limit of %d connections", g.config.MaxConnections),
		}
		if join.Attempt <= maxRedirectedAttempt {
			refusal.RetryAfterMillis = redirectRetryMillis
		}
	}
	if refusal == nil && g.isRegionCutOff() {
		return newCutOffError()
	}
	if refusal != nil && find.PreviousID == 0 && (join.Attempt <= 1 || period.CheckExpiry(now.Add(-roster.Retention)) != nil) {
		return refusal
	}
	c.state = wire.Attach{Room: claims.Room, Attempt: join.Attempt, Member: newRecord(join, claims, period), Credentials: credentials}
	c.state.Member.Region = g.getMemberRegion(claims.Region)
	if refusal == nil {
		c.enterRoute(claims.SizeHint)
		return nil
	}
	// An earlier attempt may have committed while the token was valid and its gateway had capacity, or the member may return.
	g.callOwner(find, func(reply wire.AdminReply) {
		switch {
		case c.isClosed:
		case reply.Error == nil:
			c.enterRoute(0)
		case reply.Error.Code == protocol.ErrorNotFound:
			c.refuse(refusal)
		default:
			c.refuse(reply.Error)
		}
	})
	return nil
}

func newRecord(join *protocol.Join, claims protocol.AccessClaims, period protocol.TokenPeriod) roster.Record {
	record := roster.Record{
		Member:    protocol.Member{Identity: claims.Identity, Name: cmp.Or(claims.Name, join.Name), IsWaiting: claims.MustWait},
		RequestID: join.RequestID, Rights: claims.Rights, HasAudienceToken: claims.IsAudience, IsSignallingOnly: join.IsSignallingOnly,
		VideoSlots: cmp.Or(join.VideoSlots, protocol.DefaultVideoSlots), Token: period, JoinAttempt: join.Attempt,
		TokenDigest: protocol.HashToken(join.Token), Inviters: claims.Issuer.EncodeChain(),
	}
	if claims.Rights.CanPublish {
		record.Publishing = join.Publishing
	}
	return record
}

// handleReplacement sends a join that may be outdated back to its client. If that still waits, it repeats the join on a new connection.
func (c *Connection) handleReplacement(replacement *wire.Replacement) {
	if c.gateway.loop.Now().Sub(c.openTime) > replacement.MemberAge {
		c.refuse(protocol.NewUnavailableError("the same identity has joined since this connection opened; repeat the join to replace that member"))
		return
	}
	if c.earlyRequestID != "" {
		c.heldReplacement = replacement
		return
	}
	c.route.link.send(&wire.Envelope{Replacement: replacement})
}

// sendCancellation passes on a leave that has followed a join which is still unanswered.
func (c *Connection) sendCancellation() {
	if c.isJoinCancelled && c.attachmentID != 0 {
		c.route.link.send(&wire.Envelope{Request: &wire.Request{AttachmentID: c.attachmentID, Message: protocol.ClientMessage{Leave: &protocol.Leave{}}}})
	}
}

// reportResumeAttempt keeps an owner that only other processes reach from timing the member out.
func (c *Connection) reportResumeAttempt() {
	address := c.route.owner.Address
	if address == "" || !c.isAdmitted() {
		return
	}
	if relay := c.route.chooseResolver(); relay != nil {
		relay.send(&wire.Envelope{ResumeAttempt: &wire.ResumeAttempt{
			OwnerAddress: address, Room: c.state.Room, MemberID: c.state.Member.ID, RequestID: c.state.Member.RequestID,
		}})
	}
}
