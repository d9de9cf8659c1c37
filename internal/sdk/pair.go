package sdk

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// These are libwebrtc's defaults, so that synthetic clients move between nodes as Chromium does.
const (
	weakCheckInterval        = 48 * time.Millisecond
	strongCheckInterval      = 480 * time.Millisecond
	stabilizingCheckInterval = 900 * time.Millisecond
	stableCheckInterval      = 2500 * time.Millisecond
	backupCheckInterval      = 25 * time.Second
	// A new pair gets initialCheckCount checks at weakCheckInterval.
	initialCheckCount = 3
	// A pair is stable after more than stableResponseCount responses.
	stableResponseCount = 4
	receivingTimeout    = 2500 * time.Millisecond
	// A receiving pair replaces a silent one when both states have lasted receivingSwitchDelay.
	receivingSwitchDelay = time.Second
	// A pair is unwritable after unwritableCheckCount unanswered checks and unwritableTimeout.
	unwritableCheckCount = 5
	unwritableTimeout    = 5 * time.Second
)

// maxPendingChecks covers a round trip of 3 s at weakCheckInterval.
const maxPendingChecks = 64

// pair is the ICE candidate pair between the client's socket and one remote address.
type pair struct {
	address    netip.AddrPort
	priority   uint32
	nomination uint32
	// isTriggered means that a request arrived while the pair was unwritable.
	isTriggered bool
	// isUnconfirmed lasts from a restart or a change of address until a response. A browser has a new, unwritable pair then.
	isUnconfirmed   bool
	checkCount      int
	responseCount   int
	pendingChecks   []pendingCheck
	unansweredSince eventloop.Time
	lastCheckTime   eventloop.Time
	lastDataTime    eventloop.Time
	lastReceiveTime eventloop.Time
	receivingSince  eventloop.Time
}

type pendingCheck struct {
	id             ice.TransactionID
	remotePassword string
}

func (p *pair) isWritable(now eventloop.Time) bool {
	hasTimedOut := len(p.pendingChecks) >= unwritableCheckCount && now.Sub(p.unansweredSince) > unwritableTimeout
	return p.responseCount > 0 && !hasTimedOut
}

func (p *pair) isReceiving(now eventloop.Time) bool {
	return now.Sub(p.lastReceiveTime) <= receivingTimeout
}

func (p *pair) markReceived(now eventloop.Time) {
	if !p.isReceiving(now) {
		p.receivingSince = now
	}
	p.lastReceiveTime = now
}

func (p *pair) addCheck(now eventloop.Time, check pendingCheck) {
	switch len(p.pendingChecks) {
	case 0:
		p.unansweredSince = now
	case maxPendingChecks:
		p.pendingChecks = append(p.pendingChecks[:0], p.pendingChecks[1:]...)
	}
	p.pendingChecks = append(p.pendingChecks, check)
	p.checkCount++
	p.lastCheckTime, p.isTriggered = now, false
}

// getCheckInterval returns the least time between two checks. isWeak means
// that the agent has no writable and receiving selected pair.
func (p *pair) getCheckInterval(now eventloop.Time, isWeak, isSelected bool) time.Duration {
	switch {
	case isWeak || p.isUnconfirmed || p.checkCount < initialCheckCount || !p.isWritable(now):
		return 0
	case !isSelected:
		return backupCheckInterval
	case p.responseCount <= stableResponseCount || len(p.pendingChecks) > 0:
		return stabilizingCheckInterval
	default:
		return stableCheckInterval
	}
}

// shouldReplace reports whether a controlled agent moves from selected to p.
func (p *pair) shouldReplace(now eventloop.Time, selected *pair) bool {
	switch {
	case !p.isWritable(now):
		return false
	case selected == nil || !selected.isWritable(now):
		return true
	case selected.isReceiving(now) && !p.isReceiving(now):
		return false
	case p.isReceiving(now) && now.Sub(p.receivingSince) >= receivingSwitchDelay &&
		now.Sub(selected.lastReceiveTime) >= receivingTimeout+receivingSwitchDelay:
		return true
	}
	return cmp.Or(
		cmp.Compare(p.nomination, selected.nomination),
		cmp.Compare(p.lastDataTime, selected.lastDataTime),
		cmp.Compare(p.priority, selected.priority),
	) > 0
}
