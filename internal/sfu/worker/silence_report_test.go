package worker

import (
	"net/netip"
	"testing"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/protocol"
)

func TestSilenceReportNeedsTheSessionsPasswordAndAStandby(t *testing.T) {
	for name, test := range map[string]struct {
		isForOwner, hasWrongPassword bool
		expectedCount                int
	}{
		"authentic":      {expectedCount: 1},
		"wrong password": {hasWrongPassword: true},
		"to the owner":   {isForOwner: true},
	} {
		f := startCall()
		node, generation := f.standby, f.clients[0].Description.ICE[0]
		if test.isForOwner {
			node = f.owner
		}
		if test.hasWrongPassword {
			generation.LocalPassword += "0"
		}
		var codec ice.Codec
		source := netip.MustParseAddrPort("192.0.2.9:99")
		f.hosts[source] = func(netip.AddrPort, []byte) { t.Errorf("%s: the report's source got a packet, expected none", name) }
		for range 10 {
			f.sendPacket(source, node.address, codec.EncodeRequest(ice.Request{
				LocalUsername: "other", RemoteUsername: generation.LocalUsername + protocol.SilenceSuffix, RemotePassword: generation.LocalPassword,
			}))
		}
		f.loop.RunFor(10 * oneWayDelay)
		if events := filterEvents[mediaplane.SilenceReported](node); len(events) != test.expectedCount {
			t.Errorf("%s: expected %d SilenceReported, actual %+v", name, test.expectedCount, events)
		}
	}
}
