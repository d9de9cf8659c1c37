package worker

import (
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/curvato/steadycall/internal/transport/ice"
)

func TestEndpointTableMatchesMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[ice.Endpoint]*session{}
	table := endpointTable{sessions: map[ice.Endpoint]*session{}}
	sessions := []*session{nil, {}, {}, {}}
	for step := range 10_000 {
		// Three endpoints share each of two cache entries.
		port := uint16(random.IntN(2) + random.IntN(3)*endpointCacheSize)
		endpoint := ice.Endpoint{Address: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
		if random.IntN(4) == 0 {
			expected[endpoint] = sessions[random.IntN(len(sessions))]
			table.setSession(endpoint, expected[endpoint])
		} else if actual := table.findSession(endpoint); actual != expected[endpoint] {
			t.Fatalf("step %d, endpoint %v: expected session %p, actual %p", step, endpoint, expected[endpoint], actual)
		}
	}
}
