package liveness

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// stallThreshold is the lateness of a tick that marks this process as stalling, for stallMemory.
	stallThreshold = 150 * time.Millisecond
	stallMemory    = 2 * time.Second
	// A process is starved after streakLength stalls, each within streakInterval of the last.
	streakLength   = 4
	streakInterval = time.Second
	// Stalls between these lengths are those of a machine that is short of CPU time, and
	// predict further ones. A longer stall is a failure, which no timeout should outlast.
	minShortStall = 60 * time.Millisecond
	maxShortStall = 600 * time.Millisecond
	// shortStallMemory spans the intervals between the long stalls of a contended virtual
	// machine. A longer one keeps a node's failover slow for longer after a single stall.
	shortStallMemory = time.Minute
	// repeatedStallCount is the number of stalls over stallThreshold, within shortStallMemory, that is not a coincidence.
	repeatedStallCount = 3
	// starvationWindow is the period whose stalls GetStarvationDelay adds up, to at most maxStarvationDelay.
	// A longer delay would outlast a standby's grant.
	starvationWindow   = 3 * time.Second
	maxStarvationDelay = 1500 * time.Millisecond
)

type stall struct {
	endTime  eventloop.Time
	duration time.Duration
}

// stallHistory records when this process was kept from running.
type stallHistory struct {
	lastStallTime eventloop.Time
	streakCount   int
	// shortStalls is in time order.
	shortStalls []stall
}

func (m *Monitor) recordLateness(lateness time.Duration) {
	now := m.loop.Now()
	if lateness > stallThreshold {
		if now.Sub(m.lastStallTime) > streakInterval {
			m.streakCount = 0
		}
		m.lastStallTime, m.streakCount = now, m.streakCount+1
	}
	m.shortStalls = slices.DeleteFunc(m.shortStalls, func(s stall) bool { return now.Sub(s.endTime) > shortStallMemory })
	m.RecordLag(lateness)
}

// RecordLag notes that a loop has just been behind by lag. Only the part without interim replies is a stall.
func (m *Monitor) RecordLag(lag time.Duration) {
	if duration := m.Responder.takeStall(m.loop.Now(), lag); duration >= minShortStall && duration <= maxShortStall {
		m.shortStalls = append(m.shortStalls, stall{m.loop.Now(), duration})
	}
}

// GetLongestStall returns the longest of the recent stalls that are likely to recur, or 0.
func (m *Monitor) GetLongestStall() (longest time.Duration) {
	for _, s := range m.shortStalls {
		longest = max(longest, s.duration)
	}
	return longest
}

// GetStarvationDelay returns what this process adds to a timeout that blames a peer: the sum of its own recent
// stalls, except the longest. A process that is short of CPU time would serve no better than a peer that is.
func (m *Monitor) GetStarvationDelay() time.Duration {
	var sum, longest time.Duration
	for _, s := range slices.Backward(m.shortStalls) {
		if m.loop.Now().Sub(s.endTime) > starvationWindow {
			break
		}
		sum, longest = sum+s.duration, max(longest, s.duration)
	}
	return min(sum-longest, maxStarvationDelay)
}

// HasRepeatedStalls reports whether this process has repeatedly stalled for almost as long as a takeover takes.
func (m *Monitor) HasRepeatedStalls() bool {
	count := 0
	for _, s := range m.shortStalls {
		if s.duration > stallThreshold {
			count++
		}
	}
	return count >= repeatedStallCount
}

// IsStalling reports whether this process was recently kept from running.
func (m *Monitor) IsStalling() bool {
	now := m.loop.Now()
	return now.Sub(m.nextTick) > stallThreshold || m.lastStallTime != 0 && now.Sub(m.lastStallTime) < stallMemory
}

// IsStarved reports whether this process keeps being stalled.
func (m *Monitor) IsStarved() bool {
	return m.streakCount >= streakLength && m.loop.Now().Sub(m.lastStallTime) <= streakInterval
}
