package controltest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

// RetireNodes does what an operator does about nodes that have ended permanently. It repeats the request until it succeeds.
func (c *Cluster) RetireNodes(nodes ...*Process) {
	c.t.Helper()
	for _, node := range nodes {
		c.repeatOperation("retire "+node.Address, func(core *gateway.Gateway, done func(*protocol.Error)) {
			core.RetireNodes(gateway.NodeSelector{Node: node.Address}, func(_ []gateway.NodeIdentity, err *protocol.Error) { done(err) })
		})
	}
}

// repeatOperation calls start at each running gateway in turn, until it reports no error.
func (c *Cluster) repeatOperation(description string, start func(*gateway.Gateway, func(*protocol.Error))) {
	c.t.Helper()
	gateways := slices.DeleteFunc(slices.Clone(c.Gateways), func(p *Process) bool { return p.instance == nil || p.isPaused })
	attemptCount, isRunning, hasSucceeded := 0, false, false
	c.WaitUntil(10*time.Second, "the operator's request succeeds: "+description, func() bool {
		if !isRunning && !hasSucceeded {
			p := gateways[attemptCount%len(gateways)]
			attemptCount, isRunning = attemptCount+1, true
			p.Run(func() { start(p.Gateway, func(err *protocol.Error) { isRunning, hasSucceeded = false, err == nil }) })
		}
		return hasSucceeded
	})
}

// OpenGeneration does what an operator does when no process knows the earlier nodes.
func (c *Cluster) OpenGeneration() {
	c.t.Helper()
	c.repeatOperation("open-generation", func(core *gateway.Gateway, done func(*protocol.Error)) {
		core.OpenGeneration(func(_ gateway.GenerationStatus, err *protocol.Error) { done(err) })
	})
}

// AcceptEarlierTokens ends the generation's refusal of earlier access tokens.
func (c *Cluster) AcceptEarlierTokens() {
	c.t.Helper()
	c.repeatOperation("accept-earlier-tokens", func(core *gateway.Gateway, done func(*protocol.Error)) {
		core.AcceptEarlierTokens(func(_ gateway.GenerationStatus, err *protocol.Error) { done(err) })
	})
}

// ReadGeneration returns the stored record.
func (c *Cluster) ReadGeneration() generation.Record {
	c.t.Helper()
	record, err := generation.DecodeRecord(c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GenerationKey}}}).Entries[0])
	if err != nil {
		c.t.Fatal(err)
	}
	return record
}

// renewRefusedToken does what an application does when a token that is still valid predates a loss of the store.
func (c *Client) renewRefusedToken(refusal *protocol.Error) {
	_, err := c.cluster.Keyring.VerifyAccessToken(c.Join.Token, c.cluster.Loop.Now().ToStandard())
	if refusal.Code == protocol.ErrorTokenExpired && err == nil {
		c.Join.Token = c.cluster.SignToken(c.Claims)
	}
}
