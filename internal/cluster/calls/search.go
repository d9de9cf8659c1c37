package calls

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// MaxMatches bounds the result of a search, on each node and in total.
const MaxMatches = 50

// fieldSeparator is white space, so no word of a search contains it.
const fieldSeparator = "\n"

// Match is a call that a Search has found. IsExact means that the search's text is its whole name or identity.
type Match struct {
	Call    *Call
	IsExact bool
}

// Search collects the calls whose name, identity or room contain each word of a text, ignoring case and accents.
// Each node scans its own members and its History, so there is no index to keep consistent.
type Search struct {
	words   []string
	matches []Match
}

// NewSearch returns a Search for text, which matches nothing unless text has a word.
func NewSearch(text string) *Search { return &Search{words: strings.Fields(foldText(text))} }

// AddOngoingCall calls getCall if the member with name and identity in room matches.
func (s *Search) AddOngoingCall(name, identity, room string, getCall func() *Call) {
	if text := foldFields(name, identity, room); s.matchesText(text) {
		s.addMatch(getCall(), text)
	}
}

// AddHistory scans history in steps of its loop, and then calls done.
func (s *Search) AddHistory(history *History, done func()) {
	eventloop.VisitInSteps(history.loop, history.entries, func(entry *historyEntry) {
		if s.matchesText(entry.text) {
			s.addMatch(entry.call, entry.text)
		}
	}, done)
}

// ListMatches returns the best MaxMatches + 1 matches, so that a further one shows that some are omitted.
func (s *Search) ListMatches() []Match { return SelectBest(s.matches) }

func (s *Search) matchesText(text string) bool {
	return len(s.words) > 0 && !slices.ContainsFunc(s.words, func(word string) bool { return !strings.Contains(text, word) })
}

func (s *Search) addMatch(call *Call, text string) {
	name, rest, _ := strings.Cut(text, fieldSeparator)
	identity, _, _ := strings.Cut(rest, fieldSeparator)
	phrase := strings.Join(s.words, " ")
	if s.matches = append(s.matches, Match{call, phrase == name || phrase == identity}); len(s.matches) > 4*MaxMatches {
		s.matches = SelectBest(s.matches)
	}
}

// SelectBest returns up to MaxMatches + 1 distinct calls of matches, which it reorders: exact ones first, then ongoing
// ones, then the latest. Of two copies of a call it keeps one that has ended, since a superseded owner may list it as ongoing.
func SelectBest(matches []Match) []Match {
	slices.SortFunc(matches, func(left, right Match) int {
		return cmp.Or(compareKeys(left.Call.Key, right.Call.Key), compareFlags(right.Call.IsOngoing, left.Call.IsOngoing))
	})
	matches = slices.CompactFunc(matches, func(left, right Match) bool { return left.Call.Key == right.Call.Key })
	slices.SortStableFunc(matches, func(left, right Match) int {
		return cmp.Or(compareFlags(left.IsExact, right.IsExact), compareFlags(left.Call.IsOngoing, right.Call.IsOngoing),
			cmp.Compare(right.Call.Record.StartTime, left.Call.Record.StartTime))
	})
	return matches[:min(len(matches), MaxMatches+1)]
}

func compareKeys(left, right Key) int {
	return cmp.Or(strings.Compare(left.Room, right.Room), cmp.Compare(left.MemberID, right.MemberID), strings.Compare(left.RequestID, right.RequestID))
}

// compareFlags orders true before false.
func compareFlags(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return -1
	default:
		return 1
	}
}

func foldFields(name, identity, room string) string {
	return foldText(name) + fieldSeparator + foldText(identity) + fieldSeparator + foldText(room)
}

// asciiReplacer covers the lower-case letters and the punctuation that have no decomposition, as an ASCII keyboard types them.
var asciiReplacer = strings.NewReplacer(
	"ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ı", "i", "ŧ", "t", "æ", "ae", "œ", "oe", "þ", "th",
	"’", "'", "‘", "'", "ʼ", "'", "ʻ", "'", "“", `"`, "”", `"`, "‐", "-", "–", "-", "—", "-",
)

// foldText removes case and accents, and replaces each white space character with a space.
func foldText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		text = asciiReplacer.Replace(norm.NFKD.String(cases.Fold().String(text)))
	}
	return strings.Map(func(character rune) rune {
		switch {
		case unicode.IsSpace(character):
			return ' '
		case character >= utf8.RuneSelf && unicode.Is(unicode.Mn, character):
			return -1
		default:
			return unicode.ToLower(character)
		}
	}, text)
}
