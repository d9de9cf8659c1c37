package controltest

import (
	"bytes"
	"encoding/gob"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// slowLink is the queue of a path with a limited rate. It measures envelopes with gob, which package mesh uses for their fields.
type slowLink struct {
	buffer  bytes.Buffer
	encoder *gob.Encoder
	// idleTime is when the queued envelopes will have been transmitted.
	idleTime eventloop.Time
}

// transmit is enqueue after the wait that Cluster.NodeLinkRate or Cluster.GatewayLinkRate causes for envelope.
func (c *Cluster) transmit(source, target *Process, envelope *wire.Envelope, deliver func()) {
	rate := c.NodeLinkRate
	if source.Node == nil || target.Node == nil {
		rate = c.GatewayLinkRate
	}
	if rate == 0 {
		c.enqueue(source, target, deliver)
		return
	}
	link := &c.getPath(source, target).link
	if link.encoder == nil {
		link.encoder = gob.NewEncoder(&link.buffer)
		// A connection sends the descriptions of the types only at its start.
		link.measureEnvelope(c, &wire.Envelope{})
	}
	duration := time.Duration(link.measureEnvelope(c, envelope)) * time.Second / time.Duration(rate.GetBytes(time.Second))
	link.idleTime = max(link.idleTime, c.Loop.Now()).Add(duration)
	c.Loop.RunAfter(link.idleTime.Sub(c.Loop.Now()), func() { c.enqueue(source, target, deliver) })
}

func (l *slowLink) measureEnvelope(c *Cluster, envelope *wire.Envelope) (byteCount int) {
	l.buffer.Reset()
	if err := l.encoder.Encode(envelope); err != nil {
		c.t.Fatal(err)
	}
	return l.buffer.Len()
}
