package membersearch

import (
	"fmt"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

func TestSearchIgnoresCaseAccentsAndWordOrder(t *testing.T) {
	for text, expectedCount := range map[string]int{
		"jose": 1, "JOSÉ": 1, "Jose\u0301": 1, " strauss  josé ": 1, "u1234@": 1, "josef": 0, "jose x": 0, " ": 0, ".*": 0,
	} {
		search := New(text)
		search.AddMember("standup", "U1234@corp.test", "José Strauß")
		if _, actualCount := search.GetMatches(); actualCount != expectedCount {
			t.Errorf("text %q has %d matches, expected %d", text, actualCount, expectedCount)
		}
	}
}

func TestExactMatchSurvivesTheLimit(t *testing.T) {
	search := New("li")
	for index := range 2 * wire.MaxMemberMatches {
		search.AddMember("all-hands", fmt.Sprint("alice-", index), "")
	}
	search.AddMember("standup", "zhang", "Li")
	best, matchCount := search.GetMatches()
	if len(best) != wire.MaxMemberMatches || matchCount != 2*wire.MaxMemberMatches+1 || best[0].Identity != "zhang" {
		t.Fatalf("%d of %d matches start with %+v, expected the exact match first", len(best), matchCount, best[0])
	}
}
