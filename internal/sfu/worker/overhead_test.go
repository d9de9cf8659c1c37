package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// measureHeadroom moves an inherited session to endpoint, forwards audio to it, and returns the bytes that its limiter still admits.
func measureHeadroom(endpoint ice.Endpoint) (byteCount int) {
	f := startCall()
	delete(f.hosts, f.owner.address)
	f.standby.HandleCommand(mediaplane.PromoteRoom{Room: standbyRoom})
	f.loop.RunFor(time.Second)
	key := f.clients[0].Description.Key
	key.Room = standbyRoom
	s := f.standby.findSession(key)
	path := s.path
	path.Selected = endpoint
	s.HandlePathChange(path)
	for count := f.standby.totals.RTPPacketsOut; f.standby.totals.RTPPacketsOut < count+uint64(len(f.clients)); {
		f.loop.RunFor(time.Millisecond)
	}
	for s.participant.AdmitControlBytes(1) {
		byteCount++
	}
	return byteCount
}

func TestInheritedSessionChargesTheHeadersOfItsPresentPath(t *testing.T) {
	ipv4, ipv6 := netip.MustParseAddrPort("192.0.2.9:7"), netip.MustParseAddrPort("[2001:db8::9]:7")
	previous := measureHeadroom(ice.Endpoint{Address: ipv4})
	for _, endpoint := range []ice.Endpoint{
		{Address: ipv6}, {Address: ipv4, ConnectionID: 1}, {Address: ipv6, ConnectionID: 1}, {Address: ipv4, ConnectionID: 1, TunnelHeaderSize: 120},
	} {
		actual := measureHeadroom(endpoint)
		if actual >= previous {
			t.Errorf("%+v: expected a headroom under %d bytes, that of a path with smaller headers, actual %d", endpoint, previous, actual)
		}
		previous = actual
	}
}
