package schema

import (
	"fmt"
	"strconv"

	"github.com/curvato/steadycall/protocol"
)

// FormatSectionName returns the name under which the section with index is stored, located and replicated as a room.
// Section 0 is the room itself. Any other name is longer than protocol.MaxNameBytes, so no token can have it.
func FormatSectionName(room string, index int) string {
	if index == 0 {
		return room
	}
	return fmt.Sprintf("%s%0*d", room, protocol.MaxNameBytes, index)
}

// IsSectionName reports whether name is too long for a room.
func IsSectionName(name string) bool { return len(name) > protocol.MaxNameBytes }

// ParseSectionName inverts FormatSectionName.
func ParseSectionName(name string) (room string, index int) {
	if !IsSectionName(name) {
		return name, 0
	}
	roomLength := len(name) - protocol.MaxNameBytes
	index, err := strconv.Atoi(name[roomLength:])
	if err != nil || index <= 0 {
		return name, 0
	}
	return name[:roomLength], index
}
