package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

const (
	// startupPeriod is how long a gateway that hears no node assumes that some may know of a loss of the store.
	startupPeriod = 30 * time.Second
	// openingTimeout is how long OpenGeneration waits for the reports of the nodes that answer.
	openingTimeout = 6 * time.Second
	// statusExchangeTime is how long news of a loss takes to reach a gateway through a node that has just started.
	// A read waits for that, up to statusExchangeTimeout.
	statusExchangeTime    = 500 * time.Millisecond
	statusExchangeTimeout = 1500 * time.Millisecond
)

func (g *Gateway) openStore() {
	g.startTime = g.loop.Now()
	g.store = generation.NewGuard(generation.Config{
		Loop: g.loop, Store: g.config.Store, Seed: g.lastID, Logger: g.config.Logger, ExpectsData: g.config.ExpectsData,
		ListRecords: func() ([]*registry.Node, bool) { return g.registry.ListRecords(), g.registry.IsWhole() },
	})
	g.roomScanner = roster.NewScanner(g.loop, g.store)
	g.watchBackupRequests()
}

// runAfterStatusExchange delays a read by a gateway that cannot know of a loss of the store, since
// it has not heard from the nodes lately. One that has just started and hears none calls refuse.
func (g *Gateway) runAfterStatusExchange(read func(), refuse func(*protocol.Error)) {
	deadline := g.monitor.GetRunningTime().Add(statusExchangeTimeout)
	var checkStatus func()
	checkStatus = func() {
		now := g.loop.Now()
		isInformed := g.statusRequestTime.Sub(g.firstReplyTime) >= statusExchangeTime &&
			now.Sub(g.statusRequestTime) < statusExchangeTime
		switch {
		case !isInformed && g.monitor.GetRunningTime() < deadline:
			g.loop.RunAfter(liveness.TickInterval, checkStatus)
		case !isInformed && now.Sub(g.startTime) < startupPeriod:
			refuse(newUnavailable("no forwarding node answers this gateway, so it cannot tell whether the store is current"))
		default:
			read()
		}
	}
	checkStatus()
}

// handleStoreStatus takes a node's heartbeat reply, and informs a node that has just started or knows less.
func (l *nodeLink) handleStoreStatus(reply *wire.HeartbeatReply) {
	g := l.gateway
	g.firstReplyTime = cmp.Or(g.firstReplyTime, g.loop.Now())
	g.statusRequestTime = max(g.statusRequestTime, reply.SendTime)
	if isNodeBehind := g.store.MergeStatus(reply.Store); isNodeBehind || l.incarnation != reply.Incarnation {
		l.send(&wire.Envelope{StoreStatus: new(g.store.GetStatus())})
	}
}

// newStoreError is for the server API, whose callers may know the nodes' names.
func (g *Gateway) newStoreError(operation string, err error) *protocol.Error {
	if errors.Is(err, generation.ErrPending) && g.store.IsRecovering() {
		return newUnavailable(operation + ": " + g.store.DescribeWait())
	}
	return newUnavailable(fmt.Sprintf("%s: %v", operation, err))
}

// ListStoreMembers checks which members of the store serve this gateway.
func (g *Gateway) ListStoreMembers(done func([]store.MemberStatus, *protocol.Error)) {
	if g.config.CheckStoreMembers == nil {
		done([]store.MemberStatus{}, nil)
		return
	}
	g.config.CheckStoreMembers(func(members []store.MemberStatus) { done(members, nil) })
}

// GenerationStatus describes the store's generation.
type GenerationStatus struct {
	// ID is empty between a loss and the start of the next generation, and until a restart of the store is verified.
	ID     string `json:"id"`
	IsOpen bool   `json:"open"`
	// Wait says why joins wait, and what ends that.
	Wait string `json:"wait,omitempty"`
	// NeedsOperator means that no process knows every earlier node.
	NeedsOperator bool `json:"needsOperator"`
	// MissingNodes have not reported after a loss or such a restart. LostNodes do not answer. Neither are retired.
	MissingNodes []NodeIdentity `json:"missingNodes"`
	LostNodes    []NodeIdentity `json:"lostNodes"`
	// MinIssueTime is zero unless the generation refuses earlier access tokens.
	MinIssueTime time.Time `json:"minIssueTime,omitzero"`
	// AcceptsUndatedTokens exempts those without an issue time from MinIssueTime, as a first installation does.
	AcceptsUndatedTokens bool `json:"acceptsUndated,omitzero"`
}

// GetGeneration reads the store's generation.
func (g *Gateway) GetGeneration(done func(GenerationStatus, *protocol.Error)) {
	g.store.GetUnguarded().Execute(store.Transaction{}, func(_ store.Result, err error) {
		if err == nil && g.store.GetRecord().ID == "" && !g.store.IsRecovering() {
			err = errors.New("the store has none yet")
		}
		if err != nil {
			done(GenerationStatus{}, g.newStoreError("read the generation", err))
			return
		}
		done(g.getGenerationStatus(), nil)
	})
}

func (g *Gateway) getGenerationStatus() GenerationStatus {
	record := g.store.GetRecord()
	// The gateway reads the registry after it has written its own copy, which may be whole.
	_, hasReadRegistry := g.store.ListWaitRecords()
	status := GenerationStatus{
		IsOpen: !g.store.IsRecovering(), Wait: cmp.Or(g.store.DescribeWait(), g.store.DescribeSurvivorWait()),
		NeedsOperator: record.IsWaiting && !record.HasRegistry && hasReadRegistry,
		MissingNodes:  []NodeIdentity{}, LostNodes: append([]NodeIdentity{}, g.listUnretiredLostNodes()...),
	}
	if status.IsOpen || record.IsWaiting {
		status.ID = record.ID
	}
	if status.IsOpen && record.MinIssueMillis != 0 {
		status.MinIssueTime = time.UnixMilli(record.MinIssueMillis).UTC()
		status.AcceptsUndatedTokens = record.CheckToken(protocol.TokenPeriod{}) == nil
	}
	for _, node := range g.store.ListMissingNodes() {
		status.MissingNodes = append(status.MissingNodes, newNodeIdentity(node))
	}
	return status
}

// OpenGeneration stores an operator's assertion that every node which has not reported, and does not answer, has ended
// for good. It then waits for the generation to open, which still needs the reports of the nodes that answer.
func (g *Gateway) OpenGeneration(done func(GenerationStatus, *protocol.Error)) {
	deadline := g.loop.Now().Add(openingTimeout)
	var assertedID string
	var advance func()
	advance = func() {
		g.GetGeneration(func(status GenerationStatus, err *protocol.Error) {
			// The assertion does not cover a further loss.
			assertedID = cmp.Or(assertedID, status.ID)
			if err == nil && !status.IsOpen && (g.loop.Now() >= deadline || status.ID != assertedID) {
				err = newUnavailable("the generation has not opened yet. " + status.Wait)
			}
			if err != nil || status.IsOpen {
				done(status, err)
				return
			}
			// The next attempt repeats a write that fails.
			lost := slices.DeleteFunc(g.store.ListMissingNodes(), func(node *registry.Node) bool { return !g.isLost(node) })
			g.storeRetirements(lost, func([]NodeIdentity, *protocol.Error) {
				g.store.AssertWholeRegistry(func(error) { g.loop.RunAfter(liveness.TickInterval, advance) })
			})
		})
	}
	g.RunAfterNodeCheck(advance)
}

// AcceptEarlierTokens ends the open generation's refusal of earlier and undated access tokens.
func (g *Gateway) AcceptEarlierTokens(done func(GenerationStatus, *protocol.Error)) {
	g.store.AcceptEarlierTokens(func(err error) {
		if err != nil {
			done(GenerationStatus{}, g.newStoreError("write the generation", err))
			return
		}
		done(g.getGenerationStatus(), nil)
	})
}
