package detector

import (
	"net/netip"
	"testing"
)

func TestClientsBehindOnePublicPrefixAreOneSite(t *testing.T) {
	for _, test := range []struct {
		first, second string
		isOneSite     bool
	}{
		{"203.0.113.7", "::ffff:203.0.113.7", true},
		{"203.0.113.7", "203.0.113.8", false},
		{"2001:db8:1:1::1", "2001:db8:1:2::2", true},
		{"2001:db8:1::1", "2001:db8:2::1", false},
		{"10.0.0.1", "10.0.0.1", false},
		{"127.0.0.1", "127.0.0.1", false},
	} {
		first, isPublic := getSite(netip.MustParseAddr(test.first))
		second, _ := getSite(netip.MustParseAddr(test.second))
		if isOneSite := isPublic && first == second; isOneSite != test.isOneSite {
			t.Errorf("%s and %s: expected isOneSite %t, actual %t", test.first, test.second, test.isOneSite, isOneSite)
		}
	}
}
