package protocol

import (
	"fmt"
	"regexp"
)

// regionPattern admits every value of a Kubernetes label.
var regionPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateRegion checks the form of a region's name. field names it in the error. An empty name means no region.
func ValidateRegion(field, name string) error {
	if name != "" && !regionPattern.MatchString(name) {
		return fmt.Errorf(`%s is %q, expected up to 63 ASCII letters, digits, ".", "-" and "_", starting with a letter or digit`,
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
