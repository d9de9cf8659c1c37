package sdk

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

var (
	microphoneOnly      = protocol.Publishing{Microphone: true}
	cameraOnly          = protocol.Publishing{Camera: true}
	microphoneAndCamera = protocol.Publishing{Microphone: true, Camera: true}
)

func (f *fixture) receiveOwnUpdate(version uint64, publishing protocol.Publishing) {
	change := protocol.RosterChange{Version: version, Kind: protocol.ChangeUpdate, Member: protocol.Member{ID: ownID, Publishing: publishing}}
	f.receive(protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: []protocol.RosterChange{change}}})
}

func (f *fixture) getLastUpdate() protocol.Update {
	updates := getSent(f, func(message *protocol.ClientMessage) *protocol.Update { return message.Update })
	return updates[len(updates)-1]
}

func TestMuteIsObeyedWhileAnUpdateIsUnacknowledged(t *testing.T) {
	f := newJoinedFixture(t)
	f.client.SetPublishing(microphoneAndCamera)
	expectEqual(t, "request versions", protocol.SourceVersions{Camera: 2}, *f.getLastUpdate().RequestVersions)
	f.receiveOwnUpdate(3, protocol.Publishing{})
	expectEqual(t, "publishing after the mute", cameraOnly, f.client.publishing)
	f.reconnect()
	f.acknowledgeJoin()
	expectEqual(t, "repeated update", cameraOnly, f.getLastUpdate().Publishing)

	f.client.SetPublishing(microphoneAndCamera)
	expectEqual(t, "request versions of the unmute", protocol.SourceVersions{Microphone: 3, Camera: 2}, *f.getLastUpdate().RequestVersions)
	f.receiveOwnUpdate(4, cameraOnly)
	expectEqual(t, "publishing after the earlier update commits", microphoneAndCamera, f.client.publishing)
}

func TestMuteInTheCommitOfTheOwnUpdateIsObeyed(t *testing.T) {
	f := newJoinedFixture(t)
	f.client.SetPublishing(microphoneAndCamera)
	f.receiveOwnUpdate(3, microphoneAndCamera)
	f.receiveOwnUpdate(4, microphoneOnly)
	f.receive(protocol.ServerMessage{Ack: &protocol.Ack{UpdateSequence: 1, RosterVersion: 4}})
	expectEqual(t, "publishing", microphoneOnly, f.client.publishing)
}

func TestMuteInASnapshotIsObeyed(t *testing.T) {
	for name, f := range map[string]*fixture{"repeated join": newFixture(t), "resume": newJoinedFixture(t)} {
		f.reconnect()
		f.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, Members: []protocol.Member{{ID: ownID}}, RosterVersion: 9}})
		expectEqual(t, "publishing after the "+name, protocol.Publishing{}, f.client.publishing)
	}
}

func TestMicrophoneThatIsOffSendsNothingBeforeTheCommit(t *testing.T) {
	c := newCall(t)
	audioPacketCount, deliver := 0, c.handleDatagram
	c.handleDatagram = func(destination netip.AddrPort, payload []byte) {
		isRTP := payload[0]>>6 == 2
		if payloadType := payload[1] & 0x7f; isRTP && (payloadType == profile.PayloadTypeOpus || payloadType == profile.PayloadTypeAudioRED) {
			audioPacketCount++
		}
		deliver(destination, payload)
	}
	c.client.SetPublishing(protocol.Publishing{})
	c.runWithHeartbeats(5*time.Second, true)
	expectEqual(t, "audio packets while the microphone is off", 0, audioPacketCount)
	c.client.SetPublishing(microphoneOnly)
	c.runWithHeartbeats(time.Second, true)
	expectEqual(t, "audio packets in 1 s after the unmute", 50, audioPacketCount)
	expectEqual(t, "rejoin requests", 0, c.getRejoinRequestCount())
}

func TestMutedSourceThatANodeCommitsAsOnIsAnnouncedAsOff(t *testing.T) {
	f := newJoinedFixture(t)
	f.client.SetPublishing(microphoneAndCamera)
	f.receiveOwnUpdate(3, protocol.Publishing{})
	f.receiveOwnUpdate(4, microphoneAndCamera)
	f.receive(protocol.ServerMessage{Ack: &protocol.Ack{UpdateSequence: 1, RosterVersion: 4}})
	expectEqual(t, "publishing of the last update", cameraOnly, f.getLastUpdate().Publishing)
	f.receive(protocol.ServerMessage{Ack: &protocol.Ack{UpdateSequence: 2, RosterVersion: 5}})
	f.receiveOwnUpdate(5, cameraOnly)
	expectEqual(t, "sequence of the last update", 2, f.getLastUpdate().Sequence)
}

func TestAcknowledgedUpdateIsRepeatedAfterJoinedWithoutItsMutedSources(t *testing.T) {
	f := newJoinedFixture(t)
	ack := protocol.ServerMessage{Ack: &protocol.Ack{UpdateSequence: 1, RosterVersion: 3}}
	expectRepetition := func(publishing protocol.Publishing) {
		t.Helper()
		f.reconnect()
		f.acknowledgeJoin()
		updates := getSent(f, func(message *protocol.ClientMessage) *protocol.Update { return message.Update })
		expectEqual(t, "update count", 1, len(updates))
		expectEqual(t, "sequence", 1, updates[0].Sequence)
		expectEqual(t, "publishing", publishing, updates[0].Publishing)
		expectEqual(t, "request versions", protocol.SourceVersions{Camera: 2}, *updates[0].RequestVersions)
	}
	f.client.SetPublishing(microphoneAndCamera)
	f.receiveOwnUpdate(3, microphoneAndCamera)
	f.receive(ack)
	expectRepetition(microphoneAndCamera)

	f.receiveOwnUpdate(4, microphoneOnly)
	expectEqual(t, "publishing after a mute that precedes the second Ack", microphoneOnly, f.client.publishing)
	f.receive(ack)
	expectEqual(t, "Acknowledged events", 1, len(getEvents[Acknowledged](f)))
	expectRepetition(microphoneOnly)
}
