package calls

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

func newTestCall(index int, name string) *Call {
	return &Call{
		Key: Key{Room: "standup", MemberID: protocol.MemberID(index)}, Identity: fmt.Sprint("user-", index), Name: name,
		Record: Record{StartTime: eventloop.WallTime(index)},
	}
}

func searchNames(history *History, text string) (names []string) {
	search := NewSearch(text)
	search.AddHistory(history, func() {
		for _, match := range search.ListMatches() {
			names = append(names, match.Call.Name)
		}
	})
	history.loop.RunFor(time.Millisecond)
	return names
}

func TestSearchIgnoresCaseAndAccentsAndRanksExactMatchesFirst(t *testing.T) {
	history := NewHistory(eventloop.New(1), slog.New(slog.DiscardHandler))
	for index, name := range []string{"Zoë", "Zoe Strauß", "ZOEY", "Ada"} {
		history.AddCopies(newTestCall(index, name), newTestCall(index, name))
	}
	for text, expected := range map[string][]string{
		"zoe": {"Zoë", "ZOEY", "Zoe Strauß"}, " strauss\tzoé ": {"Zoe Strauß"}, "standup user-3": {"Ada"}, " ": nil, "\u0301": nil, "bob": nil,
	} {
		if actual := searchNames(history, text); !slices.Equal(actual, expected) {
			t.Errorf("search for %q: expected %q, actual %q", text, expected, actual)
		}
	}
}

func TestHistoryIsBoundedInSizeAndAge(t *testing.T) {
	history := NewHistory(eventloop.New(1), slog.New(slog.DiscardHandler))
	for index := range HistorySize + 1 {
		history.AddCopies(newTestCall(index, fmt.Sprint(index)))
	}
	names := searchNames(history, "user")
	if len(history.byKey) != HistorySize || len(names) != MaxMatches+1 || names[0] != fmt.Sprint(HistorySize) {
		t.Errorf("expected %d calls and the newest %d matches, actual %d and %q", HistorySize, MaxMatches+1, len(history.byKey), names)
	}
	if history.loop.RunFor(HistoryRetention); len(history.byKey) != 0 {
		t.Errorf("%d calls outlast HistoryRetention", len(history.byKey))
	}
}

func TestCallCountsOnceInTheMetrics(t *testing.T) {
	history := NewHistory(eventloop.New(1), slog.New(slog.DiscardHandler))
	call, copied := newTestCall(1, ""), newTestCall(2, "")
	call.Record.Sample.TileTime, call.Record.Sample.StalledTime = 100_000, 2500
	history.AddCopies(copied)
	for _, ended := range []*Call{call, call, copied} {
		history.AddOwnCall(ended)
	}
	history.loop.RunFor(time.Millisecond)
	metrics := history.GetMetrics()
	stall, index := metrics.NodeStall, slices.Index(shareBounds[:], 0.03)
	if stall.Count != 1 || stall.Counts[index-1] != 0 || stall.Counts[index] != 1 || metrics.RTT.Count != 0 {
		t.Errorf("expected one stall between 2%% and 3%% and no round trip, actual %+v", metrics)
	}
}

// BenchmarkSearch times one node's part of a search in a full history.
func BenchmarkSearch(b *testing.B) {
	history := NewHistory(eventloop.New(1), slog.New(slog.DiscardHandler))
	for index := range HistorySize {
		history.AddCopies(newTestCall(index, fmt.Sprint("Person ", index)))
	}
	for _, text := range []string{"person 1234", "e"} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				searchNames(history, text)
			}
		})
	}
}

func TestSearchMatchesWhatAnASCIIKeyboardTypes(t *testing.T) {
	for name, text := range map[string]string{"O’Brien": "o'brien", "O'Brien": "o’brien", "SØREN": "soren", "Łukasz": "lukasz", "Işık": "isik", "Lætitia": "laetitia"} {
		if !NewSearch(text).matchesText(foldFields(name, "", "")) {
			t.Errorf("expected %q to match %q", text, name)
		}
	}
}
