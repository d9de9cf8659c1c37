// Package cleanup keeps the store bounded. It deletes rooms that have been empty for
// roster.Retention, and adopts those that lost owner and clients, whose members then time out.
// It also adopts ended rooms whose webhook events have not been delivered.
package cleanup

import (
	"log/slog"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Interval separates the stepCount steps of a scan. They also sample the
	// store's health, so it must be well under room.MemberTimeout.
	Interval  = 5 * time.Second
	stepCount = 12
	// orphanAge is how long a room whose owner is gone waits for its own clients to recover it.
	// It is just under the time between two scans of a room.
	orphanAge = (stepCount - 1) * Interval
)

// Scanner cleans one node's share of the rooms.
type Scanner struct {
	Loop     *eventloop.Loop
	Store    store.Store
	Registry *registry.View
	Logger   *slog.Logger
	// AdoptRoom makes the node claim a room.
	AdoptRoom func(roster.Header)
}

// StartScans runs one step every Interval.
func (s *Scanner) StartScans() {
	step, ages := 0, roster.NewAgeTracker(s.Loop)
	s.Loop.RunEvery(Interval, func() {
		step = (step + 1) % stepCount
		first, last := s.Registry.GetRingShare()
		getBucket := func(position uint64) int { return int(position / (1 << 64 / schema.BucketCount)) }
		bucketCount := getBucket(last) + 1 - getBucket(first)
		start := getBucket(first) + bucketCount*step/stepCount
		end := getBucket(first) + bucketCount*(step+1)/stepCount
		// In a large cluster the range of most steps is empty, and the read only samples the store's health.
		roster.ListHeaders(s.Store, start, end, func(headers []roster.Header, err error) {
			if err != nil {
				s.Logger.Warn("room scan failed", "error", err)
			}
			s.cleanRooms(headers, ages)
		})
	})
}

func (s *Scanner) cleanRooms(headers []roster.Header, ages *roster.AgeTracker) {
	var expired []roster.Header
	for _, header := range headers {
		age := ages.ObserveHeader(header)
		switch {
		case header.Owner.Address == "" && header.HasUnreportedChanges():
			s.AdoptRoom(header)
		case header.Owner.Address == "":
			if age > roster.Retention && s.Loop.GetWallTime().ToStandard().UnixMilli() >= header.OverrideExpiryMillis {
				expired = append(expired, header)
			}
		case age > orphanAge || header.MemberCount == 0 && header.HasUnreportedChanges():
			s.adoptIfOrphaned(header)
		}
	}
	s.deleteRooms(expired)
}

// adoptIfOrphaned claims a room whose owner is not registered. After a failure the next scan repeats it.
func (s *Scanner) adoptIfOrphaned(header roster.Header) {
	isOwner := func(node *registry.Node) bool { return node != nil && node.Incarnation == header.Owner.Incarnation }
	if isOwner(s.Registry.GetNode(header.Owner.Address)) {
		return
	}
	registry.ReadNode(s.Store, header.Owner.Address, func(node *registry.Node, err error) {
		if err == nil && !isOwner(node) {
			s.AdoptRoom(header)
		}
	})
}

// deleteRooms deletes one room at a time. After a failure the next scan finds the rest.
func (s *Scanner) deleteRooms(headers []roster.Header) {
	if len(headers) == 0 {
		return
	}
	s.Store.Execute(roster.NewDeleteTransaction(headers[0]), func(_ store.Result, err error) {
		if err == nil {
			s.deleteRooms(headers[1:])
		}
	})
}
