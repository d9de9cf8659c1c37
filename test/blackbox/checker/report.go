package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Promise names a promise of the documents.
type Promise string

// The promises. The function that checks each states it.
const (
	RosterOrder       Promise = "roster order"
	RosterFreshness   Promise = "roster freshness"
	JoinDurability    Promise = "join durability"
	JoinUniqueness    Promise = "join uniqueness"
	LeaveDurability   Promise = "leave durability"
	LeaveCause        Promise = "leave cause"
	UpdateDurability  Promise = "update durability"
	Cancellation      Promise = "cancellation"
	Confirmation      Promise = "resume confirmation"
	AttemptOrder      Promise = "attempt order"
	RequestStorage    Promise = "request storage"
	Enforcement       Promise = "enforcement"
	TokenValidity     Promise = "token validity"
	Generations       Promise = "generations"
	DataIntegrity     Promise = "data integrity"
	DataOrder         Promise = "data order"
	DataUniqueness    Promise = "data uniqueness"
	DataDelivery      Promise = "data delivery"
	DataGapCause      Promise = "data gap cause"
	WebhookIntegrity  Promise = "webhook integrity"
	WebhookDelivery   Promise = "webhook delivery"
	SettingDurability Promise = "setting durability"
	Admission         Promise = "admission"
	GuestIsolation    Promise = "guest isolation"
	AudienceView      Promise = "audience view"
	RecordingNotice   Promise = "recording notice"
	RecordingContent  Promise = "recording content"
	AudioDelivery     Promise = "audio delivery"
	Progress          Promise = "progress"
)

// maxPrintedCount limits the printed violations of each promise and fault.
const maxPrintedCount = 3

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	Time    time.Duration
	// Fault is the latest fault that had started.
	Fault, Room, Description string
}

// Report is the verdict on a record.
type Report struct {
	Violations []Violation
	// CheckCounts says how often each promise was tested, so that an empty test shows.
	CheckCounts map[Promise]int
	// EventCounts counts answers by their kind.
	EventCounts map[string]int
}

// HasViolation reports whether promise was broken.
func (r *Report) HasViolation(promise Promise) bool {
	return slices.ContainsFunc(r.Violations, func(violation Violation) bool { return violation.Promise == promise })
}

func (r *Report) String() string {
	var text strings.Builder
	countsByFault, countsByPromise := map[[2]string]int{}, map[Promise]int{}
	for _, v := range r.Violations {
		countsByPromise[v.Promise]++
		key := [2]string{string(v.Promise), v.Fault}
		if countsByFault[key]++; countsByFault[key] <= maxPrintedCount {
			fmt.Fprintf(&text, "VIOLATION of %s at %s, after %s, in %q: %s\n",
				v.Promise, formatTime(v.Time), v.Fault, v.Room, v.Description)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.EventCounts)) {
		fmt.Fprintf(&text, "%-50s %9d\n", name, r.EventCounts[name])
	}
	fmt.Fprintf(&text, "\n%-20s %9s %11s\n", "Promise", "Checks", "Violations")
	for _, promise := range slices.Sorted(maps.Keys(r.CheckCounts)) {
		fmt.Fprintf(&text, "%-20s %9d %11d\n", promise, r.CheckCounts[promise], countsByPromise[promise])
	}
	return text.String()
}

func formatTime(instant time.Duration) string { return fmt.Sprintf("%.3f s", instant.Seconds()) }
