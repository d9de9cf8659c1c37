package protocol

import (
	"strings"
	"testing"
)

func TestRegionClaimNeverMakesATokenInvalid(t *testing.T) {
	for _, test := range []struct {
		claim    any
		expected string
	}{{"eu-west-1", "eu-west-1"}, {"RegionOne", "RegionOne"}, {"North America", ""}, {true, ""}, {nil, ""}} {
		claims, err := claimSet{"room": "room", "sub": "ada", "region": test.claim}.decodeAccessClaims()
		if err != nil || claims.Region != test.expected {
			t.Errorf("claim %v: expected region %q, actual %q and error %v", test.claim, test.expected, claims.Region, err)
		}
	}
}

func TestValidateRegionNamesTheField(t *testing.T) {
	for _, name := range []string{"us east", "us,eu", "-us", "eu\n", "zürich", strings.Repeat("a", 64)} {
		if err := ValidateRegion("node.region", name); err == nil || !strings.HasPrefix(err.Error(), "node.region is ") {
			t.Errorf("ValidateRegion(%q): expected an error about node.region, actual %v", name, err)
		}
	}
}
