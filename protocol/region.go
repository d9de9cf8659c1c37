package protocol

import (
	"fmt"
	"regexp"
)

var regionPattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9_-]{0,30}[a-z0-9])?$`)

// ValidateRegion checks the form of a region's name. field names it in the error. An empty name means no region.
func ValidateRegion(field, name string) error {
	if name != "" && !regionPattern.MatchString(name) {
		return fmt.Errorf(`%s is %q, expected up to 32 lowercase letters and digits, with "-" or "_" only between them`,
			field, name)
	}
	return nil
}

// getRegion returns the "region" claim, or "" if that is no region's name. An application may use the claim for its
// own purposes, so it never makes a token invalid.
func (c claimSet) getRegion() string {
	if name, _ := c["region"].(string); ValidateRegion("region", name) == nil {
		return name
	}
	return ""
}
