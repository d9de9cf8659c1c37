package worker

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// measureFirstAudio returns when client 0 first hears audio, if it loses the first lossCount copies of each DTLS
// flight.
func measureFirstAudio(lossCount int) time.Duration {
	f := newFixture()
	receiver, start := f.clients[0], f.loop.Now()
	copyCounts := map[string]int{}
	f.hosts[receiver.address] = func(source netip.AddrPort, packet []byte) {
		copyCounts[string(packet)]++
		if secure.ClassifyPacket(packet) != secure.PacketDTLS || copyCounts[string(packet)] > lossCount {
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

func TestFalseStartSendsMediaButReplicatesOnlyAfterConfirmation(t *testing.T) {
	f := newFixture()
	receiver, isUplinkOut, flightCount := f.clients[0], true, 0
	receiver.Description.Capabilities.IsDTLSPassive = true
	handlePacket := f.hosts[f.owner.address]
	f.hosts[f.owner.address] = func(source netip.AddrPort, packet []byte) {
		if source == receiver.address && secure.ClassifyPacket(packet) == secure.PacketDTLS {
			flightCount++
		}
		if source != receiver.address || flightCount < 2 || !isUplinkOut {
			handlePacket(source, packet)
		}
	}
	for _, client := range f.clients {
		f.owner.HandleCommand(client.Description)
	}
	for _, isUplinkOut = range []bool{true, false} {
		f.loop.RunFor(time.Second)
		isReplicated := slices.ContainsFunc(filterEvents[mediaplane.ReplicaChanged](f.owner),
			func(change mediaplane.ReplicaChanged) bool { return change.Key == receiver.Description.Key })
		if audioCount := receiver.audioCounts[ownerRoom.Epoch]; audioCount == 0 || isReplicated == isUplinkOut {
			t.Errorf("isUplinkOut %t: audioCount %d, isReplicated %t", isUplinkOut, audioCount, isReplicated)
		}
	}
}

func TestMediaFollowsTheWholeAnswerWithoutARoundTrip(t *testing.T) {
	const audioFrameDuration = 20 * time.Millisecond
	f := newFixture()
	receiver := f.clients[0]
	receiver.Description.Capabilities.IsDTLSPassive, receiver.Description.IsAnswerPartial = true, true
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
