// Package membersearch finds members by name or identity. Each node searches the rooms
// that it owns, which are a few hundred members, so there is no index to keep consistent.
package membersearch

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// Search collects the members whose name or identity contains each word of a text, ignoring case and accents.
type Search struct {
	words   []string
	matches []wire.MemberMatch
}

// New returns a Search for text. A text without words matches nobody.
func New(text string) *Search { return &Search{words: strings.Fields(foldText(text))} }

// AddMember tests one member.
func (s *Search) AddMember(room, identity, name string) {
	if len(s.words) == 0 {
		return
	}
	foldedIdentity, foldedName := foldText(identity), foldText(name)
	for _, word := range s.words {
		if !strings.Contains(foldedIdentity, word) && !strings.Contains(foldedName, word) {
			return
		}
	}
	text := strings.Join(s.words, " ")
	isExact := text == foldedIdentity || text == foldedName
	s.matches = append(s.matches, wire.MemberMatch{Room: room, Identity: identity, Name: name, IsExact: isExact})
}

// GetMatches returns the best matches, and the number of all.
func (s *Search) GetMatches() (best []wire.MemberMatch, matchCount int) { return SelectBest(s.matches) }

// SelectBest returns the first wire.MaxMemberMatches distinct matches, exact ones first and then by identity,
// and the number of distinct matches. It reorders its argument.
func SelectBest(matches []wire.MemberMatch) (best []wire.MemberMatch, matchCount int) {
	slices.SortFunc(matches, func(left, right wire.MemberMatch) int {
		switch {
		case left.IsExact == right.IsExact:
			return cmp.Or(strings.Compare(left.Identity, right.Identity), strings.Compare(left.Room, right.Room))
		case left.IsExact:
			return -1
		}
		return 1
	})
	// During a takeover, two nodes can report one room.
	matches = slices.Compact(matches)
	return matches[:min(len(matches), wire.MaxMemberMatches)], len(matches)
}

func foldText(text string) string {
	return strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII && unicode.Is(unicode.Mn, character) {
			return -1
		}
		return character
	}, norm.NFKD.String(cases.Fold().String(text)))
}
