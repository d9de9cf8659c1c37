package gateway_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestConcurrentRequestsShareTheReadsOfARoster(t *testing.T) {
	const memberCount = 30
	for name, sendRequest := range map[string]func(g *gateway.Gateway, identity string, done doneFunc){
		"mute": func(g *gateway.Gateway, identity string, done doneFunc) {
			g.MuteMember(room, identity, protocol.Publishing{Microphone: true}, controltest.MapPending(done))
		},
		"remove": func(g *gateway.Gateway, identity string, done doneFunc) {
			g.RemoveMember(room, identity, controltest.MapPending(done))
		},
		"members": func(g *gateway.Gateway, _ string, done doneFunc) {
			g.ReadRoster(room, func(_ roster.Committed, err *protocol.Error) { done(err) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients, process := c.StartRoom(room, memberCount), c.Gateways[0]
			readCount, replyCount := 0, 0
			c.ObserveTransaction = func(source *controltest.Process, transaction store.Transaction) {
				if source == process && slices.ContainsFunc(transaction.Then, func(operation store.Operation) bool {
					return strings.HasPrefix(operation.Key, schema.GetRosterPrefix(room))
				}) {
					readCount++
				}
			}
			process.Run(func() {
				for _, client := range clients {
					sendRequest(process.Gateway, client.Claims.Identity, func(err *protocol.Error) {
						if replyCount++; err != nil {
							t.Errorf("the request for %s failed: %v", client.Claims.Identity, err)
						}
					})
				}
			})
			c.WaitUntil(10*time.Second, "every request has a reply", func() bool { return replyCount == memberCount })
			if expected := map[string]int{"members": 2}[name]; readCount != expected {
				t.Errorf("%d requests read the log %d times, expected %d", memberCount, readCount, expected)
			}
		})
	}
}

func TestSharedReadReturnsNoStateFromBeforeItsRequest(t *testing.T) {
	const requestCount, requestsPerJoin = 1000, 25
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	c.StoreReplyJitter = 200 * time.Millisecond
	process, replyCount, failureCount := c.Gateways[0], 0, 0
	for index := range requestCount {
		if index%requestsPerJoin == 0 {
			c.NewClient(room).Start()
		}
		// A failed read must not block the requests that are queued behind it.
		process.IsStoreBlocked = index >= requestCount/2 && index < requestCount/2+50
		minVersion := c.ReadRoster(room).Version
		process.Run(func() {
			process.Gateway.ReadRoster(room, func(committed roster.Committed, err *protocol.Error) {
				if replyCount++; err != nil {
					failureCount++
				} else if committed.Version < minVersion {
					t.Errorf("request %d read version %d, expected at least %d", index, committed.Version, minVersion)
				}
			})
		})
		c.Loop.RunFor(10 * time.Millisecond)
	}
	c.WaitUntil(2*time.Second, "every request has a reply", func() bool { return replyCount == requestCount })
	if failureCount == 0 || failureCount > requestCount/5 {
		t.Errorf("%d requests failed, expected between 1 and %d", failureCount, requestCount/5)
	}
}
