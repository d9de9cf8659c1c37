package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

func TestClientThatAnswersOnlyChecksOnItsSecondPairIsReported(t *testing.T) {
	f := startCall()
	client, secondAddress := f.clients[0], netip.MustParseAddrPort("192.0.2.9:100")
	f.hosts[secondAddress] = client.HandlePacket
	handlePacket := f.hosts[f.owner.address]
	f.hosts[f.owner.address] = func(source netip.AddrPort, packet []byte) {
		switch {
		case source != client.address:
			handlePacket(source, packet)
		case secure.ClassifyPacket(packet) == secure.PacketSTUN:
			f.owner.HandlePacket(ice.Endpoint{Address: secondAddress}, packet)
		}
	}
	f.loop.RunFor(5 * time.Second)
	events := filterEvents[mediaplane.NominationIgnored](f.owner)
	if len(events) == 0 {
		t.Fatal("expected a NominationIgnored event within 5 s, actual none")
	}
	for _, event := range events {
		if event.Key != client.Description.Key {
			t.Errorf("event key: expected %+v, actual %+v", client.Description.Key, event.Key)
		}
	}
}
