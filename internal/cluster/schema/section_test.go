package schema

import (
	"strings"
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func TestSectionNamesCannotCollideWithRooms(t *testing.T) {
	for _, room := range []string{"a", "1", "room/2", strings.Repeat("0", protocol.MaxNameBytes)} {
		for _, section := range []int{0, 1, 1234} {
			name := FormatSectionName(room, section)
			if section != 0 && len(name) <= protocol.MaxNameBytes {
				t.Errorf("section name %q is a valid room name", name)
			}
			if actualRoom, actualSection := ParseSectionName(name); actualRoom != room || actualSection != section {
				t.Errorf("expected section %d of %q, actual %d of %q", section, room, actualSection, actualRoom)
			}
		}
	}
}
