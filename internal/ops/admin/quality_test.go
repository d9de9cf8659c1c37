package admin

import (
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/protocol"
)

func TestQualityNamesTheCauseAndNoUnknownFigure(t *testing.T) {
	for expected, change := range map[string]func(*forwarder.ParticipantStats){
		"Nothing limits this member's quality.\n\nDownlink: throughput 900 kbps, loss 0.0%, estimated capacity 2000 kbps": func(*forwarder.ParticipantStats) {},
		"acknowledges no packet.\n\nDownlink: throughput 0 kbps, loss 100.0%, estimated capacity unknown": func(media *forwarder.ParticipantStats) {
			media.IsDownlinkOut = true
		},
		"its client has stopped.\n\nDownlink: throughput unknown, loss unknown": func(media *forwarder.ParticipantStats) { media.IsOffline = true },
		"Uplink: throughput unknown, loss unknown":                              func(media *forwarder.ParticipantStats) { media.UplinkPacketCount = 0 },
		"The uplink loses 41% of packets":                                       func(media *forwarder.ParticipantStats) { media.UplinkLossRate = 0.41 },
		"their senders deliver no larger layer": func(media *forwarder.ParticipantStats) {
			media.Tiles = []forwarder.TileStats{{Limit: protocol.PauseSender}}
		},
		"this member's downlink has no room": func(media *forwarder.ParticipantStats) {
			media.Tiles = []forwarder.TileStats{{Limit: protocol.PauseDownlink}}
		},
	} {
		stats := wire.MemberStats{IsAttached: true, IsMediaConnected: true, IsProtected: true, Media: forwarder.ParticipantStats{
			DownlinkPacketCount: 500, UplinkPacketCount: 500, DownlinkThroughput: 900_000, DownlinkEstimate: 2_000_000,
		}}
		change(&stats.Media)
		var output strings.Builder
		if err := WriteQuality(&output, describeQuality(stats)); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("expected %q, actual error %v and output:\n%s", expected, err, &output)
		}
	}
}
