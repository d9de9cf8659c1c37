package spread

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// This file has the Prober's tests on demand. They cover any two nodes, and use only the evidence of the last second.

const (
	// A probe follows testInterval after its predecessor's reply, or probeRetryInterval after one without a reply.
	testInterval = 150 * time.Millisecond
	// testLifetime is how long a datagram or a report proves a path. It exceeds testInterval and the longest round trip.
	testLifetime = time.Second
)

// delegatedTests are the tests that one peer runs for this node.
type delegatedTests struct {
	// requestTimes holds, by destination, the latest call of TestPath, and proofTimes the latest report of a success.
	requestTimes, proofTimes map[string]eventloop.Time
	nextQueryTime            eventloop.Time
}

// TestPath reports whether the nodes at the cluster addresses source and destination have just exchanged messages and
// datagrams in both directions. The test runs while the calls are repeated, and takes at least two round trips.
func (p *Prober) TestPath(source, destination string) (isWorking bool) {
	now := p.config.Loop.Now()
	if source != p.config.Address {
		tests := p.delegated.Get(source)
		if tests == nil {
			tests = &delegatedTests{requestTimes: map[string]eventloop.Time{}, proofTimes: map[string]eventloop.Time{}}
			p.delegated.Put(source, tests)
		}
		tests.requestTimes[destination] = now
		return now.Sub(tests.proofTimes[destination]) < testLifetime
	}
	path := p.openPath(destination)
	if path.testTime = now; now >= path.nextTestTime {
		path.nextTestTime = now.Add(probeRetryInterval)
		p.config.Send(destination, &wire.Envelope{RelayTest: &wire.RelayTest{Probe: p.buildMessage(path)}})
	}
	return now.Sub(path.proofTime) < testLifetime
}

// sendQueries passes the calls of TestPath on to their sources, in one message for all rooms.
func (p *Prober) sendQueries() {
	now := p.config.Loop.Now()
	isExpired := func(_ string, instant eventloop.Time) bool { return now.Sub(instant) >= testLifetime }
	p.delegated.DeleteFunc(func(tests *delegatedTests) bool {
		maps.DeleteFunc(tests.requestTimes, isExpired)
		maps.DeleteFunc(tests.proofTimes, isExpired)
		return len(tests.requestTimes) == 0
	})
	for source := range p.delegated.IterateKeys() {
		if tests := p.delegated.Get(source); now >= tests.nextQueryTime {
			tests.nextQueryTime = now.Add(testInterval)
			p.config.Send(source, &wire.Envelope{RelayTest: &wire.RelayTest{Destinations: slices.Sorted(maps.Keys(tests.requestTimes))}})
		}
	}
}

// HandleTest takes a message of the node at address, which may be this one.
func (p *Prober) HandleTest(address string, test *wire.RelayTest) {
	now := p.config.Loop.Now()
	if !test.IsReply {
		reply := &wire.RelayTest{IsReply: true, Probe: p.AnswerProbe(address, test.Probe)}
		for _, destination := range test.Destinations {
			if p.TestPath(p.config.Address, destination) {
				reply.Destinations = append(reply.Destinations, destination)
			}
		}
		p.config.Send(address, &wire.Envelope{RelayTest: reply})
		return
	}
	if test.Probe != nil {
		p.HandleReply(address, test.Probe)
		p.openPath(address).nextTestTime = now.Add(testInterval)
	} else if tests := p.delegated.Get(address); tests != nil {
		clear(tests.proofTimes)
		for _, destination := range test.Destinations {
			tests.proofTimes[destination] = now
		}
	}
}
