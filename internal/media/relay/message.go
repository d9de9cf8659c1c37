package relay

import (
	"errors"
	"fmt"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxSectionIndex bounds the state that a peer can create.
const maxSectionIndex = 1 << 16

type messageKind uint8

// A subscriber sends the first two kinds. The next five flow from an origin down its tree, and the last two bypass that.
const (
	kindSubscribe messageKind = iota
	kindDemand
	kindReport
	kindActivity
	kindState
	kindPacket
	kindEnd
	kindChainRequest
	kindChain
)

// ownerID names one owner of a section. A section that was deleted starts again from the first epoch.
type ownerID struct {
	epoch profile.Epoch
	// incarnation is random.
	incarnation uint16
}

// message concerns the senders of one section, which is its origin.
type message struct {
	kind        messageKind
	originIndex int
	// serial numbers the messages of the origin's owner, from 1. For kindSubscribe it is the highest that
	// the subscriber has, or 0. For kindChain it is packetChain.serial.
	owner  ownerID
	serial int64

	demand ingest.Demand
	report Report
	entry  Entry
	// activities is one chunk of activity.ChunkReports.
	activities []activity.Report
	// chainIndex is that of entry.Packet among the chainLength packets of a chain.
	chainIndex, chainLength int
}

func (m *message) code(c *coding.Coder) {
	coding.CodeBounded(c, &m.kind, kindChain)
	coding.CodeBounded(c, &m.originIndex, maxSectionIndex)
	if m.kind == kindDemand {
		m.demand.Code(c)
		return
	}
	coding.CodeInteger(c, &m.owner.epoch)
	coding.CodeInteger(c, &m.owner.incarnation)
	coding.CodeBounded(c, &m.serial, 1<<60)
	if m.kind >= kindState {
		coding.CodeInteger(c, &m.entry.MemberID)
	}
	switch m.kind {
	case kindReport:
		report := &m.report
		for _, instant := range [...]*eventloop.Time{&report.Term.Start, &report.Term.End, &report.SilenceTime} {
			c.CodeTime(instant)
		}
		coding.CodeInteger(c, &report.Dominant)
		c.CodeFlags(&report.HasRecorder)
	case kindActivity:
		activity.CodeReports(c, &m.activities)
	case kindState:
		if c.IsDecoding() {
			m.entry.State = &ingest.SenderState{}
		}
		m.entry.State.Code(c)
	case kindPacket:
		m.entry.Label.Code(c)
		c.CodeBytes(&m.entry.Packet)
	case kindChain:
		coding.CodeBounded(c, &m.chainIndex, maxChainLength)
		coding.CodeBounded(c, &m.chainLength, maxChainLength)
		c.CodeBytes(&m.entry.Packet)
	default:
	}
}

// code encodes or decodes the greeting of a channel.
func (e *Endpoint) code(c *coding.Coder) {
	coding.CodeBounded(c, &e.Index, maxSectionIndex)
	coding.CodeInteger(c, &e.Epoch)
	address, _ := e.Address.MarshalBinary()
	key := e.Key[:]
	c.CodeBytes(&address)
	if c.CodeBytes(&key); c.IsDecoding() {
		if err := e.Address.UnmarshalBinary(address); err != nil || copy(e.Key[:], key) != len(e.Key) {
			c.Reject(errors.New("greeting has an invalid address or key"))
		}
	}
}

// getReceiver returns the end of a channel that the endpoint is in the room with name.
func (e *Endpoint) getReceiver(name string) channel.Receiver {
	return channel.NewReceiver(e.Key, fmt.Sprintf("%d %d %s", e.Index, e.Epoch, name))
}

// isSameOwner ignores the region, which a greeting omits.
func (e *Endpoint) isSameOwner(other *Endpoint) bool {
	return e.Epoch == other.Epoch && e.Address == other.Address && e.Key == other.Key
}
