package config

import (
	"fmt"
	"os"
	"strconv"
)

// SectionSizeVariable lets a test force small sections. It is no setting, since a node derives their size from its limits.
const SectionSizeVariable = "TESTBED_SECTION_SIZE"

// ReadSectionSize returns the value of SectionSizeVariable, or 0 if it is unset.
func ReadSectionSize() (int, error) {
	value := os.Getenv(SectionSizeVariable)
	if value == "" {
		return 0, nil
	}
	size, err := strconv.Atoi(value)
	if err != nil || size < 1 {
		return 0, fmt.Errorf("environment variable %s is %q, expected a positive integer", SectionSizeVariable, value)
	}
	return size, nil
}
