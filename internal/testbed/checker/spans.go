package checker

import (
	"slices"
	"sort"
	"time"
)

// Span is the half-open interval [Start, End). It is empty unless Start < End.
type Span struct {
	Start, End time.Duration
}

// IsEmpty reports whether the span contains no instant.
func (s Span) IsEmpty() bool { return s.Start >= s.End }

// GetDuration returns the length of the span, or 0 if it is empty.
func (s Span) GetDuration() time.Duration { return max(0, s.End-s.Start) }

// Contains reports whether instant is in the span.
func (s Span) Contains(instant time.Duration) bool { return s.Start <= instant && instant < s.End }

// Intersect returns the instants that are in both spans.
func (s Span) Intersect(other Span) Span {
	return Span{max(s.Start, other.Start), min(s.End, other.End)}
}

// Spans is a set of instants: non-empty spans in order, none touching another.
type Spans []Span

// Add inserts span, merging it with those that it touches. It is fastest near the end.
func (s *Spans) Add(span Span) {
	if span.IsEmpty() {
		return
	}
	spans := *s
	end := len(spans)
	for end > 0 && spans[end-1].Start > span.End {
		end--
	}
	start := end
	for start > 0 && spans[start-1].End >= span.Start {
		start--
		span = Span{min(span.Start, spans[start].Start), max(span.End, spans[start].End)}
	}
	*s = slices.Replace(spans, start, end, span)
}

// findFirstEndingAfter returns the index of the first span whose End follows instant.
func (s Spans) findFirstEndingAfter(instant time.Duration) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End > instant })
}

// Find returns the span that contains instant.
func (s Spans) Find(instant time.Duration) (span Span, isFound bool) {
	if index := s.findFirstEndingAfter(instant); index < len(s) && s[index].Start <= instant {
		return s[index], true
	}
	return Span{}, false
}

// Contains reports whether instant is in the set.
func (s Spans) Contains(instant time.Duration) bool {
	_, isFound := s.Find(instant)
	return isFound
}

// GetDuration returns the total length.
func (s Spans) GetDuration() time.Duration {
	var total time.Duration
	for _, span := range s {
		total += span.GetDuration()
	}
	return total
}

// Clip returns the instants that are also in window.
func (s Spans) Clip(window Span) Spans { return s.Intersect(Spans{window}) }

// Intersect returns the instants that are in both sets.
func (s Spans) Intersect(other Spans) Spans {
	var result Spans
	for _, window := range other {
		for index := s.findFirstEndingAfter(window.Start); index < len(s) && s[index].Start < window.End; index++ {
			result.Add(s[index].Intersect(window))
		}
	}
	return result
}

// Subtract returns the instants that are not in other.
func (s Spans) Subtract(other Spans) Spans {
	var result Spans
	for _, span := range s {
		for index := other.findFirstEndingAfter(span.Start); index < len(other) && other[index].Start < span.End; index++ {
			result.Add(Span{span.Start, other[index].Start})
			span.Start = other[index].End
		}
		result.Add(span)
	}
	return result
}

// Unite returns the instants that are in either set.
func (s Spans) Unite(other Spans) Spans {
	var result Spans
	for len(s) > 0 || len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].Start < s[0].Start {
			s, other = other, s
		}
		result.Add(s[0])
		s = s[1:]
	}
	return result
}

// Shift returns the set moved by offset.
func (s Spans) Shift(offset time.Duration) Spans {
	result := make(Spans, len(s))
	for index, span := range s {
		result[index] = Span{span.Start + offset, span.End + offset}
	}
	return result
}
