package protocol

import (
	"strings"
	"testing"
)

func FuzzParseRights(f *testing.F) {
	for _, seed := range []string{"publish", " Host ,DATA", "", "publish,,", "boss"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, list string) {
		rights, err := ParseRights(strings.Split(list, ","))
		if err == nil && (rights == Rights{} || rights.IsHost != strings.Contains(strings.ToLower(list), "host")) {
			t.Errorf("ParseRights(%q) returned %+v", list, rights)
		}
	})
}
