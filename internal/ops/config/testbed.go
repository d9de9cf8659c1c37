package config

import (
	"fmt"
	"os"
	"strconv"
)

// SectionSizeVariable lets a test's nodes spread their rooms. It is "auto" for the sizes that follow from a node's
// limits, or the number of members in a section. It is no setting, for the reasons in journal/sections.md.
const SectionSizeVariable = "TESTBED_SECTION_SIZE"

// ReadSectionSize returns the value of SectionSizeVariable. size is 0 unless that is a number.
func ReadSectionSize() (spreadsRooms bool, size int, err error) {
	value := os.Getenv(SectionSizeVariable)
	if value == "" || value == "auto" {
		return value != "", 0, nil
	}
	if size, err = strconv.Atoi(value); err != nil || size < 1 {
		return false, 0, fmt.Errorf("environment variable %s is %q, expected \"auto\" or a positive integer", SectionSizeVariable, value)
	}
	return true, size, nil
}
