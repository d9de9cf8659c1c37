package checker

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Promise is one of the five promises, numbered from 0, or a guarantee of the signalling protocol.
type Promise int

// The promises.
const (
	PromiseRoster Promise = iota
	PromiseDecodability
	PromiseFailover
	PromiseBitrate
	PromiseDroppedCalls
	// PromiseRestrictions is that a confirmed mute, removal or end holds.
	PromiseRestrictions
	// PromiseDataMessages is that reliable data messages reach their recipients once, in one order.
	PromiseDataMessages
	PromiseCount
)

func (p Promise) String() string {
	return [...]string{"roster", "decodability", "failover", "bitrate", "dropped_calls", "restrictions", "data_messages"}[p]
}

// Violation is one breach of a promise.
type Violation struct {
	Promise Promise
	// Subject is a participant's identity and index, or a room's name.
	Subject string
	At      time.Duration
	Message string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s at %s: %s", v.Promise, v.Subject, formatTime(v.At), v.Message)
}

// maxListedViolations bounds the messages kept for each promise. All are counted.
const maxListedViolations = 20

// Findings counts violations and lists the first of each promise.
type Findings struct {
	Counts [PromiseCount]int
	Listed [PromiseCount][]Violation
}

func (f *Findings) add(promise Promise, subject string, at time.Duration, format string, arguments ...any) {
	f.Counts[promise]++
	if len(f.Listed[promise]) < maxListedViolations {
		f.Listed[promise] = append(f.Listed[promise], Violation{promise, subject, at, fmt.Sprintf(format, arguments...)})
	}
}

func (f *Findings) merge(other *Findings) {
	for promise, listed := range other.Listed {
		f.Counts[promise] += other.Counts[promise]
		vacancies := maxListedViolations - len(f.Listed[promise])
		f.Listed[promise] = append(f.Listed[promise], listed[:min(len(listed), vacancies)]...)
	}
}

// DescribeParticipant names a participant in messages.
func DescribeParticipant(member *scenario.Participant) string {
	return fmt.Sprintf("participant %d (%s, %s)", member.Index, member.Identity, member.Profile)
}

func formatTime(at time.Duration) string {
	if at >= scenario.Forever {
		return "never"
	}
	return fmt.Sprintf("%.3fs", at.Seconds())
}
