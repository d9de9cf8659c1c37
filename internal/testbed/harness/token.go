package harness

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// tokenLifetime is short, so that every longer run has calls that outlive their token.
const tokenLifetime = 2 * time.Minute

// tokenIssuer is the application's part of a join. After a loss of the store, the servers refuse each earlier token
// as expired. It then signs a new one and has the client retry. Every other refusal reaches the client unchanged.
type tokenIssuer struct {
	config ParticipantConfig
	raw    sdk.Dialer
	token  string
}

func (i *tokenIssuer) signToken(issueAt time.Duration) (err error) {
	member, start := i.config.Member, i.config.Start
	i.token, err = i.config.Keyring.SignAccessTokenAt(protocol.AccessClaims{
		Room: member.Room.Name, Identity: member.Identity, SizeHint: member.Room.Size, IsAudience: member.IsAudience,
		Region: i.config.Plan.Scenario.Cluster.GetRegionName(member.Region),
		Rights: protocol.Rights{CanPublish: !member.IsAudience, CanSubscribe: true, CanSendData: !member.IsAudience},
	}, start.Add(issueAt).ToStandard(), start.Add(member.JoinAt+tokenLifetime).ToStandard())
	if err != nil {
		return fmt.Errorf("sign the token of %s: %w", member.Identity, err)
	}
	return nil
}

// renewToken signs a new token if a loss of the store can explain the refusal of the current one.
func (i *tokenIssuer) renewToken() (isRenewed bool) {
	now := i.config.Environment.Loop.Now().Sub(i.config.Start)
	mayHaveLostStore := slices.ContainsFunc(i.config.Plan.Faults, func(fault scenario.Fault) bool {
		return fault.At <= now && (fault.Action == scenario.ActionWipe || fault.Action == scenario.ActionRollback)
	})
	return mayHaveLostStore && now < i.config.Member.JoinAt+tokenLifetime && i.signToken(now) == nil
}

// Dial implements sdk.Dialer.
func (i *tokenIssuer) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	connection := &tokenConnection{ConnectionHandler: handler, issuer: i}
	connection.Connection = i.raw.Dial(attempt, connection)
	return connection
}

type tokenConnection struct {
	sdk.Connection
	sdk.ConnectionHandler
	issuer *tokenIssuer
	isJoin bool
}

func (c *tokenConnection) Send(message *protocol.ClientMessage) {
	if message.Join != nil {
		message, c.isJoin = &protocol.ClientMessage{Join: new(*message.Join)}, true
		message.Join.Token = c.issuer.token
	}
	c.Connection.Send(message)
}

func (c *tokenConnection) HandleMessage(message *protocol.ServerMessage) {
	if refusal := message.Error; refusal != nil && refusal.Code == protocol.ErrorTokenExpired && c.isJoin && c.issuer.renewToken() {
		message = &protocol.ServerMessage{Error: new(*refusal)}
		message.Error.RetryAfterMillis = 1
	}
	c.isJoin = c.isJoin && message.Joined == nil
	c.ConnectionHandler.HandleMessage(message)
}
