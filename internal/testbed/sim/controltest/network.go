package controltest

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// path is the ordered one-way channel between two processes.
type path struct {
	queue []func()
	timer *eventloop.Timer
	// link is used while the path has a rate.
	link slowLink
}

func (p *Process) isBlockedTo(target *Process) bool {
	return p.isOutboundBlocked || target.isInboundBlocked || slices.Contains(p.blockedPeers, target) || slices.Contains(target.blockedPeers, p)
}

func (c *Cluster) getPath(source, target *Process) *path {
	p := c.paths[[2]*Process{source, target}]
	if p == nil {
		p = &path{}
		p.timer = c.Loop.NewTimer(func() {
			if source.isBlockedTo(target) {
				p.timer.SetAfter(20 * time.Millisecond)
				return
			}
			queue := p.queue
			p.queue = nil
			for _, deliver := range queue {
				deliver()
			}
		})
		c.paths[[2]*Process{source, target}] = p
	}
	return p
}

func (c *Cluster) enqueue(source, target *Process, deliver func()) {
	p := c.getPath(source, target)
	push := func() {
		p.queue = append(p.queue, deliver)
		p.timer.SetNoLaterThan(c.Loop.Now().Add(networkLatency))
	}
	if c.GetExtraDelay == nil {
		push()
		return
	}
	c.Loop.RunAfter(c.GetExtraDelay(source, target), push)
}

func (c *Cluster) sendDisconnect(source, target *Process) {
	receiver := target.instance
	c.enqueue(source, target, func() { receiver.post(func() { receiver.handler.HandleDisconnect(source.Address) }) })
}

// Send implements wire.Network.
func (i *instance) Send(address string, envelope *wire.Envelope) {
	source, c := i.process, i.process.cluster
	target := c.processes[address]
	if target == nil || target == source {
		c.t.Fatalf("%s sent to address %q", source.Address, address)
	}
	source.SentCount++
	if c.ObserveEnvelope != nil {
		c.ObserveEnvelope(source, target, envelope)
	}
	receiver, cost := target.instance, getEnvelopeCost(envelope)
	if c.hasCPUModel && !slices.Contains(i.recipients, target) {
		i.recipients, cost = append(i.recipients, target), cost+segmentCost
	}
	i.chargeCPUTime(cost)
	deliver := func() {
		if !receiver.isAlive() || slices.Contains(source.RefusedPeers, target) || slices.Contains(target.RefusedPeers, source) {
			c.sendDisconnect(target, source)
			return
		}
		if !slices.Contains(receiver.peers, source) {
			receiver.peers = append(receiver.peers, source)
		}
		if envelope.Heartbeat != nil {
			receiver.answerHeartbeat(i, envelope.Heartbeat)
		}
		receiver.postInput(input{func() {
			receiver.chargeCPUTime(cost)
			receiver.handler.HandleEnvelope(source.Address, envelope)
		}, envelope.IsUrgent()})
	}
	i.output = append(i.output, func() { i.connect(receiver, func() { c.transmit(source, target, envelope, deliver) }) })
}

// answerHeartbeat sends the interim reply, if one is due. Its cost delays the reply and the control loop.
func (i *instance) answerHeartbeat(sender *instance, heartbeat *wire.Heartbeat) {
	p, c := i.process, i.process.cluster
	if p.Node == nil || p.isPaused {
		return
	}
	reply := p.Node.AnswerHeartbeat(c.Loop.Now().Add(i.startOffset), heartbeat)
	if reply == nil {
		return
	}
	const cost = envelopeCost + segmentCost
	i.chargeCPUTime(cost)
	c.Loop.RunAfter(i.getDuration(2*cost), func() {
		envelope := &wire.Envelope{InterimReply: reply}
		c.transmit(p, sender.process, envelope, func() {
			sender.post(func() {
				sender.chargeCPUTime(cost)
				sender.handler.HandleEnvelope(p.Address, envelope)
			})
		})
	})
}

// Execute implements store.Store.
func (i *instance) Execute(transaction store.Transaction, done func(store.Result, error)) {
	p, c := i.process, i.process.cluster
	timeout := i.loop.RunAfter(storeTimeout, func() { done(store.Result{}, fmt.Errorf("%w: timeout", store.ErrUnknownOutcome)) })
	latency := storeLatency
	if c.GetStoreDelay != nil {
		latency += c.GetStoreDelay(p, transaction)
	}
	c.Loop.RunAfter(latency, func() {
		if c.IsStoreDown || p.IsStoreBlocked || p.isOutboundBlocked {
			return
		}
		if c.ObserveTransaction != nil {
			c.ObserveTransaction(p, transaction)
		}
		result := c.Database.Apply(transaction)
		if result.HasSucceeded && slices.ContainsFunc(transaction.Then, func(o store.Operation) bool { return o.Kind != store.Get }) {
			c.WriteCount++
		}
		if c.AreStoreRepliesLost || p.isInboundBlocked {
			return
		}
		c.Loop.RunAfter(time.Duration(c.random.Int64N(int64(c.StoreReplyJitter)+1)), func() {
			i.post(func() {
				if timeout.IsSet() {
					timeout.Stop()
					done(result, nil)
				}
			})
		})
	})
}

// Watch implements store.Store. A new watch gets its snapshot only while the store is up. One
// that has missed an event because of IsStoreBlocked starts again after the repair.
func (i *instance) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	p, cancelCurrent, isCancelled, hasMissedEvent := i.process, func() {}, false, false
	var start func()
	start = func() {
		switch cancelCurrent(); {
		case isCancelled:
		case p.cluster.IsStoreDown || p.IsStoreBlocked:
			cancelCurrent = i.loop.RunAfter(roster.RetryInterval, start).Stop
		default:
			hasMissedEvent = false
			cancelCurrent = p.cluster.Database.Watch(prefix, func(event store.WatchEvent) {
				if !p.IsStoreBlocked && !hasMissedEvent {
					i.post(func() { handle(event) })
				} else if !hasMissedEvent {
					hasMissedEvent = true
					i.post(start)
				}
			})
		}
	}
	start()
	return func() {
		isCancelled = true
		cancelCurrent()
	}
}
