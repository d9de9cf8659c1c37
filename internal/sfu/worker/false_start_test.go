package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// startFalseStart connects client 0 as the DTLS server to a call, and returns when the owner sends it the first SRTP packet.
// The owner's last flight is lost until *isFlightLost is cleared.
func startFalseStart(t *testing.T) (f *fixture, isFlightLost *bool) {
	const lastFlightMinSize = 500
	f, isFlightLost = newFixture(), new(true)
	receiver, hasMedia := f.clients[0], false
	receiver.Description.Capabilities.IsDTLSPassive = true
	f.hosts[receiver.address] = func(source netip.AddrPort, packet []byte) {
		kind := secure.ClassifyPacket(packet)
		hasMedia = hasMedia || kind == secure.PacketRTP
		if kind != secure.PacketDTLS || len(packet) < lastFlightMinSize || !*isFlightLost {
			receiver.HandlePacket(source, packet)
		}
	}
	for _, client := range f.clients {
		f.owner.HandleCommand(client.Description)
	}
	if f.loop.RunFor(time.Second); !hasMedia {
		t.Fatal("no RTP packet before the client's Finished")
	}
	return f, isFlightLost
}

func TestSessionInFalseStartIsReplicatedOnlyOnceItsClientHasTheKeys(t *testing.T) {
	f, isFlightLost := startFalseStart(t)
	countReplicas := func() (count int) {
		for _, change := range filterEvents[mediaplane.ReplicaChanged](f.owner) {
			if change.Key == f.clients[0].Description.Key {
				count++
			}
		}
		return count
	}
	if actual := countReplicas(); actual > 0 {
		t.Fatalf("%d replicas of a session whose client has no keys, expected 0", actual)
	}
	*isFlightLost = false
	f.loop.RunFor(300 * time.Millisecond)
	if audioCount := f.clients[0].audioCounts[ownerRoom.Epoch]; countReplicas() == 0 || audioCount == 0 {
		t.Errorf("%d replicas and %d audio packets after the retransmitted flight, expected both above 0", countReplicas(), audioCount)
	}
}

func TestFalseStartEndsWithTheHandshakeTimeout(t *testing.T) {
	f, _ := startFalseStart(t)
	f.loop.RunFor(secure.HandshakeTimeout)
	for _, change := range filterEvents[mediaplane.PathChanged](f.owner) {
		if change.Key == f.clients[0].Description.Key && change.State == mediaplane.PathFailed {
			return
		}
	}
	t.Error("no PathFailed within HandshakeTimeout")
}
