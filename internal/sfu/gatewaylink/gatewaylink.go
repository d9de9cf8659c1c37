// Package gatewaylink holds a node's links to the gateways, and the client connections that each carries.
package gatewaylink

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/room"
)

const (
	// gatewayTimeout is the silence after which a gateway's clients count as detached.
	gatewayTimeout = 5 * time.Second
	// A gateway whose link has broken is told of this node every announcementInterval, for
	// restartPeriod. By then the node has noticed an outage of the store, which prolongs that.
	announcementInterval = 400 * time.Millisecond
	restartPeriod        = 2 * cleanup.Interval
	// gatewayMemory is how long a broken link is remembered, for a gateway that was only paused.
	gatewayMemory = 10 * time.Minute
)

// Link is one link ID of one gateway. Its times are on the running clock of its Set.
type Link struct {
	Address  string
	ID       uint64
	IsBroken bool
	// HasExited means that the connection closed sooner than a silence would have closed it.
	HasExited   bool
	Attachments sorted.Map[uint64, *room.Attachment]
	ReceiveTime eventloop.Time

	announcementTime eventloop.Time
}

// AttachClient connects a client of the gateway to target.
func (l *Link) AttachClient(target *room.Room, request *wire.Attach) {
	added := target.NewAttachment(l.Address, request, func() { l.Attachments.Delete(request.AttachmentID) })
	l.Attachments.Put(request.AttachmentID, added)
	added.Start()
}

// Set holds the latest Link of each gateway.
type Set struct {
	// InputTime is that of any gateway's latest heartbeat or attachment, on the loop's clock.
	InputTime eventloop.Time

	loop    *eventloop.Loop
	monitor *liveness.Monitor
	links   sorted.Map[string, *Link]
}

// NewSet returns an empty Set, which measures silences on the running clock of monitor.
func NewSet(loop *eventloop.Loop, monitor *liveness.Monitor) *Set {
	return &Set{loop: loop, monitor: monitor}
}

// GetLink returns the link of the gateway at address, or nil.
func (s *Set) GetLink(address string) *Link { return s.links.Get(address) }

// ListLinks returns the links in address order, broken ones included.
func (s *Set) ListLinks() []*Link { return s.links.ListValues() }

// GetSilence returns for how long the gateway of link has not been heard.
func (s *Set) GetSilence(link *Link) time.Duration {
	return s.monitor.GetRunningTime().Sub(link.ReceiveTime)
}

// OpenLink records a message on the link with linkID, which replaces any earlier link of that gateway.
func (s *Set) OpenLink(address string, linkID uint64) *Link {
	link := s.links.Get(address)
	if link == nil || link.ID != linkID {
		s.BreakLink(address)
		link = &Link{Address: address, ID: linkID}
		s.links.Put(address, link)
	}
	link.ReceiveTime, s.InputTime = s.monitor.GetRunningTime(), s.loop.Now()
	return link
}

// BreakLink detaches the clients of the gateway at address, if it has a link.
func (s *Set) BreakLink(address string) {
	link := s.links.Get(address)
	if link == nil || link.IsBroken {
		return
	}
	link.IsBroken, link.HasExited = true, s.GetSilence(link) < gatewayTimeout/2
	for _, attachment := range slices.Backward(link.Attachments.ListValues()) {
		attachment.Close()
	}
}

// CheckLinks breaks silent links. It calls announceNode for each gateway that may
// have restarted, and so could not find this node in the registry while the store is down.
func (s *Set) CheckLinks(isStoreDown bool, announceNode func(address string)) {
	now := s.monitor.GetRunningTime()
	for _, link := range s.links.ListValues() {
		silence := s.GetSilence(link)
		if silence > gatewayMemory {
			s.links.Delete(link.Address)
		} else if silence > gatewayTimeout {
			s.BreakLink(link.Address)
		}
		mayHaveRestarted := link.IsBroken && (silence < restartPeriod || isStoreDown)
		if mayHaveRestarted && now.Sub(link.announcementTime) >= announcementInterval {
			link.announcementTime = now
			announceNode(link.Address)
		}
	}
}

// GetAttachment returns a client connection of the gateway at address, or nil.
func (s *Set) GetAttachment(address string, id uint64) *room.Attachment {
	if link := s.links.Get(address); link != nil {
		return link.Attachments.Get(id)
	}
	return nil
}
