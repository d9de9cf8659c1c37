package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/transport/secure"
)

// measureFirstAudio returns when client 0 first hears audio, if it loses the first lossCount copies of each DTLS flight.
func measureFirstAudio(lossCount int) time.Duration {
	f := newFixture()
	receiver, start := f.clients[0], f.loop.Now()
	copyCounts := map[string]int{}
	f.hosts[receiver.address] = func(source netip.AddrPort, packet []byte) {
		if copyCounts[string(packet)]++; secure.ClassifyPacket(packet) != secure.PacketDTLS || copyCounts[string(packet)] > lossCount {
			receiver.HandlePacket(source, packet)
		}
	}
	for _, client := range f.clients {
		f.owner.HandleCommand(client.Description)
	}
	for receiver.audioCounts[ownerRoom.Epoch] == 0 && f.loop.Now().Sub(start) < time.Minute {
		f.loop.RunFor(time.Millisecond)
	}
	return f.loop.Now().Sub(start)
}

func TestEachLostFlightCostsOneRepeatInterval(t *testing.T) {
	const flightCount, audioFrameDuration = 2, 20 * time.Millisecond
	for lossCount := 1; lossCount <= flightRepeatCount; lossCount++ {
		limit := measureFirstAudio(0) + time.Duration(flightCount*lossCount)*flightRepeatInterval + audioFrameDuration
		if actual := measureFirstAudio(lossCount); actual > limit {
			t.Errorf("first audio after %s with %d losses of each flight, expected at most %s", actual, lossCount, limit)
		}
	}
}

func TestMediaFollowsTheWholeAnswerWithoutARoundTrip(t *testing.T) {
	const audioFrameDuration = 20 * time.Millisecond
	f := newFixture()
	receiver := f.clients[0]
	receiver.Description.IsAnswerPartial = true
	for _, client := range f.clients {
		f.owner.HandleCommand(client.Description)
	}
	f.loop.RunFor(time.Second)
	if actual := receiver.audioCounts[ownerRoom.Epoch]; actual > 0 {
		t.Fatalf("%d audio packets before the whole answer, expected 0", actual)
	}
	receiver.Description.IsAnswerPartial = false
	f.owner.HandleCommand(receiver.Description)
	f.loop.RunFor(oneWayDelay + audioFrameDuration)
	if receiver.audioCounts[ownerRoom.Epoch] == 0 {
		t.Error("no audio packet within oneWayDelay and one frame of the whole answer")
	}
}
