package calls

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// HistorySize calls take about 15 MB. A third are the node's own, and the others are copies for its peers.
	HistorySize = 20_000
	// HistoryRetention bounds how long a node keeps a person's name.
	HistoryRetention = 24 * time.Hour
	// reportStepSize log lines take about a millisecond.
	reportStepSize = 64
)

// History holds the calls that have ended on a node, or on a node for which it is standby.
type History struct {
	loop   *eventloop.Loop
	logger *slog.Logger
	// entries is in the order of arrival. Its elements are immutable, so a search can keep the slice.
	entries []*historyEntry
	byKey   map[Key]*historyEntry
	// unreported holds the node's own calls until their step.
	unreported               []*Call
	reportTimer, expiryTimer *eventloop.Timer
	metrics                  Metrics
}

type historyEntry struct {
	call *Call
	// text is the result of foldFields.
	text       string
	expiryTime eventloop.Time
}

// NewHistory returns an empty History, which writes a line to logger for each of the node's own calls.
func NewHistory(loop *eventloop.Loop, logger *slog.Logger) *History {
	h := &History{loop: loop, logger: logger, byKey: map[Key]*historyEntry{}, metrics: NewMetrics()}
	h.reportTimer, h.expiryTimer = loop.NewTimer(h.reportCalls), loop.NewTimer(h.removeExpired)
	return h
}

// GetCall returns nil for an unknown key.
func (h *History) GetCall(key Key) *Call {
	if entry := h.byKey[key]; entry != nil {
		return entry.call
	}
	return nil
}

// GetMetrics returns the sums over the node's own calls.
func (h *History) GetMetrics() Metrics { return h.metrics }

// AddOwnCall keeps, logs and counts a call that has ended on this node, unless a previous owner has reported its end.
func (h *History) AddOwnCall(call *Call) {
	if h.byKey[call.Key] == nil {
		h.AddCopies(call)
		h.unreported = append(h.unreported, call)
		h.reportTimer.SetNoLaterThan(h.loop.Now())
	}
}

// AddCopies keeps calls that have ended on another node. The first copy of a call stays.
func (h *History) AddCopies(calls ...*Call) {
	for _, call := range calls {
		if h.byKey[call.Key] == nil {
			entry := &historyEntry{call, foldFields(call.Name, call.Identity, call.Room), h.loop.Now().Add(HistoryRetention)}
			h.entries, h.byKey[call.Key] = append(h.entries, entry), entry
			h.removeExpired()
		}
	}
}

func (h *History) removeExpired() {
	for len(h.entries) > HistorySize || len(h.entries) > 0 && h.entries[0].expiryTime <= h.loop.Now() {
		delete(h.byKey, h.entries[0].call.Key)
		h.entries = h.entries[1:]
	}
	if len(h.entries) > 0 {
		h.expiryTimer.SetNoLaterThan(h.entries[0].expiryTime)
	} else {
		h.entries = nil
	}
}

func (h *History) reportCalls() {
	count := min(len(h.unreported), reportStepSize)
	for _, call := range h.unreported[:count] {
		summary := call.Summarize()
		h.metrics.addCall(&call.Record, summary)
		h.logCall(call, summary)
	}
	if h.unreported = h.unreported[count:]; len(h.unreported) > 0 {
		h.reportTimer.SetAfter(eventloop.StepDelay)
	} else {
		h.unreported = nil
	}
}

func (h *History) logCall(call *Call, summary *Summary) {
	if !h.logger.Enabled(context.Background(), slog.LevelInfo) {
		return
	}
	client := getOrZero(summary.Client)
	h.logger.Info("call ended", "room", call.Room, "member", call.MemberID, "identity", call.Identity, "reason", call.Reason,
		"cause", summary.Cause, "findings", strings.Join(summary.Findings, " "), "durationMs", summary.DurationMillis,
		"videoStall", getOrUnknown(summary.VideoStall), "videoPaused", getOrUnknown(summary.VideoPaused),
		"clientVideoStall", getOrUnknown(client.VideoStall), "clientAudioLoss", getOrUnknown(client.AudioLoss),
		"downlinkLoss", getOrUnknown(summary.Downlink.LossRate), "uplinkLoss", getOrUnknown(summary.Uplink.LossRate),
		"rttMs", getOrUnknown(summary.RTTMillis), "transport", getOrUnknown(summary.Transport),
		"rejoins", summary.RejoinCount, "takeovers", summary.TakeoverCount, "memberRegion", summary.Region)
}

func getOrUnknown[Value any](pointer *Value) any {
	if pointer == nil {
		return "unknown"
	}
	return *pointer
}
