package schema

import (
	"fmt"
	"strconv"

	"github.com/curvato/steadycall/protocol"
)

// FormatSectionName returns the name under which a section is stored, located and replicated like a room.
// Section 0 is the room itself. Any other name is longer than protocol.MaxNameBytes, so no token can have it.
func FormatSectionName(room string, section int) string {
	if section == 0 {
		return room
	}
	return fmt.Sprintf("%s%0*d", room, protocol.MaxNameBytes, section)
}

// ParseSectionName inverts FormatSectionName.
func ParseSectionName(name string) (room string, section int) {
	roomLength := len(name) - protocol.MaxNameBytes
	if roomLength <= 0 {
		return name, 0
	}
	section, _ = strconv.Atoi(name[roomLength:]) // FormatSectionName wrote the digits.
	return name[:roomLength], section
}
