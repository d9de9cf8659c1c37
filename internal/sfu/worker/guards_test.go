package worker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

func TestChecksAreRateLimitedAndStrayPacketsCounted(t *testing.T) {
	f := startCall()
	source, generation := ice.Endpoint{Address: f.clients[0].address}, f.clients[0].Description.ICE[0]
	var codec ice.Codec
	before := f.owner.getDropCounters()
	f.owner.HandlePacket(source, []byte("\x16\x02 a DTLS record after the handshake"))
	f.owner.HandlePacket(source, codec.EncodeResponse(ice.TransactionID{}, source.Address, "wrong"))
	const checkCount = 10_000
	for range checkCount {
		f.owner.HandlePacket(source, codec.EncodeRequest(ice.Request{
			LocalUsername: generation.RemoteUsername, RemoteUsername: generation.LocalUsername, RemotePassword: generation.LocalPassword,
		}))
	}
	actual, admittedCount := f.owner.getDropCounters(), uint64(maxSenderBitrate/8/minChargedSize)+1
	if actual.NotForwarding != before.NotForwarding+1 || actual.Authentication != before.Authentication+1 || actual.RateLimited < checkCount-admittedCount {
		t.Errorf("counters went from %+v to %+v", before, actual)
	}
}

// checkReplayAfterTakeover lets a client speak and then be silent for idleDuration, and replays its last packet to the next owner.
func checkReplayAfterTakeover(t *testing.T, idleDuration time.Duration, omitsSendTime bool) {
	f := startCall()
	f.clients[1].OmitsSendTime = omitsSendTime
	f.loop.RunFor(2 * maxReplicaAge)
	isSilent, deliver := false, f.hosts[f.owner.address]
	var lastPacket []byte
	f.hosts[f.owner.address] = func(source netip.AddrPort, packet []byte) {
		if source == f.clients[1].address && secure.ClassifyPacket(packet) == secure.PacketRTP {
			if isSilent {
				return
			}
			lastPacket = append(lastPacket[:0], packet...)
		}
		deliver(source, packet)
	}
	f.loop.RunFor(1500 * time.Millisecond)
	isSilent = true
	// A client that goes offline would cause a replica by itself.
	f.loop.RunEvery(100*time.Millisecond, f.clients[1].SendReport)
	f.loop.RunFor(idleDuration)
	f.promoteWithLatestReplicas()
	f.standby.HandlePacket(ice.Endpoint{Address: f.clients[1].address}, lastPacket)
	if dropped := f.standby.getDropCounters(); dropped.Duplicate != 1 {
		t.Errorf("drops are %+v, expected 1 duplicate", dropped)
	}
}

func (f *fixture) putLatestReplicas() {
	for _, change := range filterEvents[mediaplane.ReplicaChanged](f.owner) {
		description := f.clients[change.Key.MemberID-1].Description
		description.Key.Room, description.Replica = standbyRoom, change.Replica
		f.standby.HandleCommand(description)
	}
}

func (f *fixture) promoteWithLatestReplicas() {
	f.putLatestReplicas()
	f.standby.HandleCommand(mediaplane.PromoteRoom{Room: standbyRoom})
}

func TestNewOwnerAcceptsLiveAudioWithoutSendTimeAfterItsTimestampsHaveStopped(t *testing.T) {
	for name, resumeDelay := range map[string]time.Duration{"resumed before the takeover": -1100 * time.Millisecond, "resumed after it": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			f := startCall()
			speaker := f.clients[1]
			speaker.OmitsSendTime = true
			f.loop.RunEvery(100*time.Millisecond, speaker.SendReport)
			f.loop.RunFor(2 * maxReplicaAge)
			const pauseDuration = 2500 * time.Millisecond
			speaker.IsPaused = true
			f.loop.RunAfter(pauseDuration, func() { speaker.IsPaused = false })
			f.loop.RunFor(pauseDuration - resumeDelay)
			f.promoteWithLatestReplicas()
			f.loop.RunFor(time.Second)
			if dropped := f.standby.getDropCounters(); dropped.Duplicate != 0 {
				t.Errorf("drops are %+v, expected no duplicate", dropped)
			}
		})
	}
}

func TestNewOwnerRefusesReplayOfIdleStream(t *testing.T) {
	checkReplayAfterTakeover(t, 2*time.Second, false)
}

// Only the replicated packet index can refuse this packet.
func TestNewOwnerRefusesReplayOfIdleStreamWithoutSendTime(t *testing.T) {
	checkReplayAfterTakeover(t, 2*time.Second, true)
}

func TestNewOwnerRefusesReplayFromJustBeforeTakeover(t *testing.T) {
	checkReplayAfterTakeover(t, 0, false)
}

// A standby has each stream's packet index, at most 5 s old. For 1 s, a new owner also refuses an RTP packet whose absolute
// send time precedes the takeover, or whose timestamp does in audio without that extension, such as Firefox's.
func TestNewOwnerRefusesReplayWithoutSendTimeFromJustBeforeTakeover(t *testing.T) {
	checkReplayAfterTakeover(t, 0, true)
}

func TestNewOwnerRefusesReplayOfPacketThatWasInFlightAtTakeover(t *testing.T) {
	f := startCall()
	f.loop.RunFor(time.Second)
	f.standby.HandleCommand(mediaplane.PromoteRoom{Room: standbyRoom})
	var replayCount uint64
	deliver := f.hosts[f.owner.address]
	f.hosts[f.owner.address] = func(source netip.AddrPort, packet []byte) {
		if deliver(source, packet); secure.ClassifyPacket(packet) == secure.PacketRTP {
			replayCount++
			f.standby.HandlePacket(ice.Endpoint{Address: source}, packet)
		}
	}
	f.loop.RunFor(time.Second)
	if dropped := f.standby.getDropCounters(); dropped.Duplicate != replayCount {
		t.Errorf("drops are %+v, expected %d duplicates", dropped, replayCount)
	}
}

func TestNewOwnerAfterAnExitRefusesOnlyPacketsFromBeforeTheTakeover(t *testing.T) {
	f := startCall()
	var lastPacket []byte
	deliverToOwner, deliverToStandby := f.hosts[f.owner.address], f.hosts[f.standby.address]
	f.hosts[f.owner.address] = func(source netip.AddrPort, packet []byte) {
		if deliverToOwner(source, packet); source == f.clients[1].address && secure.ClassifyPacket(packet) == secure.PacketRTP {
			lastPacket = append(lastPacket[:0], packet...)
		}
	}
	f.loop.RunFor(2*maxReplicaAge + 1500*time.Millisecond)
	f.hosts[f.owner.address] = func(netip.AddrPort, []byte) {}
	// Every acknowledgement of the nomination is lost.
	liveCount := 0
	f.hosts[f.standby.address] = func(source netip.AddrPort, packet []byte) {
		if secure.ClassifyPacket(packet) == secure.PacketRTP {
			liveCount++
			deliverToStandby(source, packet)
		}
	}
	f.putLatestReplicas()
	f.standby.HandleCommand(mediaplane.PromoteRoom{Room: standbyRoom, HasPreviousOwnerExited: true})
	f.standby.HandlePacket(ice.Endpoint{Address: f.clients[1].address}, lastPacket)
	f.loop.RunFor(200 * time.Millisecond)
	if dropped := f.standby.getDropCounters(); dropped.Duplicate != 1 || liveCount == 0 {
		t.Errorf("drops are %+v after 1 replay and %d live packets, expected 1 duplicate", dropped, liveCount)
	}
}
