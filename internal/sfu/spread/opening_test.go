package spread_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startFullSection starts two nodes in one region, and fills section 0. Only peer can open a further section.
func startFullSection(t *testing.T) (c *cluster, writer, peer *process) {
	t.Helper()
	c = controltest.New(t, controltest.Options{NodeCount: 2, SectionSize: 1, Regions: []string{"us"}})
	c.Loop.RunFor(time.Second)
	c.StartRoom(room, 1)
	writer, peer = c.GetRoles(room)
	return c, writer, peer
}

func startRegionalClient(c *cluster) *client {
	added := c.NewClient(room)
	added.Claims.Region = "us"
	return added.Start()
}

func TestOnlyPeerClaimsASectionWhoseStoredOwnerIsGone(t *testing.T) {
	t.Parallel()
	c, _, peer := startFullSection(t)
	// The peer restarts before the reply to its claim, so the header names an owner that has never opened the section.
	c.ObserveTransaction = func(_ *process, transaction store.Transaction) {
		if slices.ContainsFunc(transaction.Then, func(operation store.Operation) bool {
			return operation.Kind == store.Put && operation.Key == schema.GetHeaderKey(getSectionName(1))
		}) {
			c.ObserveTransaction = nil
			peer.Restart()
		}
	}
	added := startRegionalClient(c)
	waitForMedia(c, 5*time.Second, []*client{added})
	if c.ObserveTransaction != nil || added.GetMediaNode() != peer {
		t.Errorf("%s serves the join, expected the restarted %s", added.GetMediaNode().Address, peer.Address)
	}
}

func TestJoinTakesSectionZeroIfNoOpeningSucceeds(t *testing.T) {
	t.Parallel()
	c, writer, _ := startFullSection(t)
	c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
		if source == writer && envelope.Locate != nil {
			// The peer ignores an empty envelope, so no lookup is answered.
			envelope.Locate = nil
		}
	}
	added := startRegionalClient(c)
	waitForMedia(c, 4*time.Second, []*client{added})
	if added.GetMediaNode() != writer || len(added.Errors) > 0 {
		t.Errorf("the join has the errors %v, expected none, and media from the writer", added.Errors)
	}
}
