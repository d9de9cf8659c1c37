package stream

import (
	"net/netip"
	"testing"
)

func TestTunnelHeaderSizeFollowsTheClientsAddressFamily(t *testing.T) {
	peer := netip.MustParseAddrPort("192.0.2.1:1")
	for client, expected := range map[string]uint8{"192.0.2.9:7": 120, "[::ffff:192.0.2.9]:7": 120, "[2001:db8::9]:7": 140} {
		if actual := getTunnelHeaderSize(netip.MustParseAddrPort(client), peer); actual != expected {
			t.Errorf("client %s: expected %d bytes, actual %d", client, expected, actual)
		}
	}
}
