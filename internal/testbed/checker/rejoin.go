package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// maxRejoinGap is how long a rejoin may take to restore media, once a healthy node and gateway are reachable.
const maxRejoinGap = 5 * time.Second

// findRejoin returns the rejoin that answers a failure at the given time, or nil. It is the first that
// was still unanswered then, or that was answered again later.
func (s *Subject) findRejoin(at time.Duration) *Rejoin {
	for index := range s.Record.Rejoins {
		rejoin := &s.Record.Rejoins[index]
		if rejoin.isActedOn() && (rejoin.OfferAt >= at || rejoin.EndAt == scenario.Forever) {
			return rejoin
		}
	}
	return nil
}

// checkRejoinGap checks that a rejoin from startAt on restored the media in time. The limit starts
// again at each further fault of a node or gateway, and after each outage of the cluster or of the receiver's link.
func (c *failoverCheck) checkRejoinGap(startAt time.Duration, audio, video recovery) error {
	breaks := c.outages.servers.Unite(c.subject.SlowDown).Unite(c.subject.SlowUp)
	// Without the store, only a node that already holds the room knows who its members are.
	breaks = breaks.Unite(c.outages.store.Subtract(c.findHolderSpans()))
	for _, fault := range c.faults {
		if fault.Action != string(scenario.ActionClockStep) && !strings.HasPrefix(fault.Target, "store:") {
			breaks.Add(Span{fault.At, fault.At + 1})
		}
	}
	video.clock = video.clock.Subtract(c.outages.overload)
	checkMedium := func(medium string, result recovery) error {
		for _, window := range (Spans{{startAt, scenario.Forever}}).Subtract(breaks) {
			elapsed := result.clock.Clip(window).GetDuration()
			c.longestClocks.Rejoin = max(c.longestClocks.Rejoin, elapsed)
			if elapsed > maxRejoinGap {
				return fmt.Errorf("a rejoin restored %s at %s: from %s the clock ran for %s, over the limit of %s; %s",
					medium, formatTime(result.resumeAt), formatTime(window.Start), formatTime(elapsed),
					formatTime(maxRejoinGap), result.detail)
			}
		}
		return nil
	}
	return cmp.Or(checkMedium("audio", audio), checkMedium("video", video))
}

// findHolderSpans returns when the receiver had an owner or a standby that no fault had hit.
func (c *failoverCheck) findHolderSpans() (spans Spans) {
	// For this long a client may take a node that has restarted for its standby.
	const maxPairLifetime = time.Minute
	addHolder := func(span Span, address netip.AddrPort) {
		for index := range c.faults {
			fault := &c.faults[index]
			if fault.RecoverAt > span.Start-maxPairLifetime && fault.HasHit(c.subject, address) {
				span.End = min(span.End, fault.At)
			}
		}
		spans.Add(span)
	}
	record := c.subject.Record
	for index, path := range record.Paths {
		addHolder(c.subject.getPathSpan(index), path.Address)
	}
	for _, standby := range record.Standbys {
		addHolder(standby.Span, standby.Address)
	}
	return spans
}
