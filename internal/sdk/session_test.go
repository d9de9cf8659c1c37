package sdk

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

const oneWayDelay = 20 * time.Millisecond

// testNode is a real media worker, whose control loop is played by the test.
type testNode struct {
	*worker.Worker
	address   netip.AddrPort
	room      mediaplane.RoomKey
	suite     secure.Suite
	replica   *mediaplane.Replica
	isStopped bool
}

// call is a client in a protected session, which sends audio and so receives feedback.
type call struct {
	*fixture
	owner, standby *testNode
	generations    []mediaplane.ICEGeneration
	clientAddress  netip.AddrPort
	audioLevel     uint8
	audioTimer     *eventloop.Timer
	random         *rand.Rand
}

func newCall(t *testing.T) *call {
	c := &call{fixture: newJoinedFixture(t), clientAddress: netip.MustParseAddrPort("192.0.2.9:9"), random: rand.New(rand.NewPCG(3, 4))}
	c.owner, c.standby = c.newNode(1), c.newNode(2)
	c.handleDatagram = func(destination netip.AddrPort, payload []byte) {
		source, packet := ice.Endpoint{Address: c.clientAddress}, bytes.Clone(payload)
		for _, node := range []*testNode{c.owner, c.standby} {
			if node.address == destination && !node.isStopped {
				c.loop.RunAfter(oneWayDelay, func() { node.HandlePacket(source, packet) })
			}
		}
	}
	c.audioTimer = c.loop.RunEvery(20*time.Millisecond, func() {
		c.client.SendAudio(&uplink.AudioFrame{CaptureTime: c.loop.Now(), Level: c.audioLevel, Data: []byte{1, 2, 3}})
	})
	c.sendOffer(c.owner)
	c.runWithHeartbeats(time.Second, true)
	c.sendOffer(c.owner, c.standby)
	c.runWithHeartbeats(2*time.Second, true)
	expectEqual(t, "connected sessions", 1, len(getEvents[SessionConnected](c.fixture)))
	expectEqual(t, "protection", ProtectionChanged{IsProtected: true, StandbyAddress: c.standby.address}, getEvents[ProtectionChanged](c.fixture)[0])
	return c
}

func (c *call) newNode(epoch profile.Epoch) *testNode {
	node := &testNode{
		address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(epoch)),
		room:    mediaplane.RoomKey{Name: "room", Epoch: epoch}, suite: simcrypto.NewSuite(c.loop, c.random),
	}
	node.Worker = worker.New(worker.Config{
		Loop: c.loop, Random: c.random, Suite: node.suite,
		Send: func(destination ice.Endpoint, payload []byte) {
			if packet := bytes.Clone(payload); !node.isStopped && destination.Address == c.clientAddress {
				c.loop.RunAfter(oneWayDelay, func() { c.client.HandleDatagram(node.address, packet) })
			}
		},
		Emit: func(event mediaplane.Event) {
			if changed, ok := event.(mediaplane.ReplicaChanged); ok {
				node.replica = changed.Replica
			}
		},
	})
	node.HandleCommand(mediaplane.OpenRoom{Room: node.room, IsStandby: epoch > 1})
	return node
}

func (c *call) sendOffer(nodes ...*testNode) {
	generation := mediaplane.ICEGeneration{Generation: uint32(len(nodes))}
	generation.LocalUsername, generation.LocalPassword = ice.NewCredentials(c.random)
	config := sdp.OfferConfig{
		Transport: sdp.Transport{Username: generation.LocalUsername, Password: generation.LocalPassword, Fingerprint: c.owner.suite.GetFingerprint()},
		SessionID: 1, Generation: generation.Generation, Epoch: 1, VideoSlots: protocol.DefaultVideoSlots,
	}
	for _, node := range nodes {
		config.Nodes = append(config.Nodes, sdp.Node{Epoch: node.room.Epoch, Candidates: []ice.Candidate{{Address: node.address, Protocol: ice.ProtocolUDP}}})
	}
	offer := &protocol.Offer{SessionID: 1, Generation: generation.Generation, Epoch: 1, SDP: sdp.BuildOffer(config)}
	if len(nodes) > 1 {
		config.Epoch = 2
		offer.Standby = &protocol.StandbyOffer{Epoch: 2, SDP: sdp.BuildOffer(config), Addresses: []string{c.standby.address.String()}}
	}
	c.receive(protocol.ServerMessage{Offer: offer})
	answer, err := sdp.ParseAnswer(c.client.session.answer.SDP)
	expectEqual(c.t, "ParseAnswer error", nil, err)
	generation.RemoteUsername, generation.RemotePassword = answer.Username, answer.Password
	c.generations = append(c.generations, generation)
	for _, node := range nodes {
		node.HandleCommand(mediaplane.PutSession{
			Key: mediaplane.SessionKey{Room: node.room, MemberID: ownID, SessionID: 1}, VideoSlots: protocol.DefaultVideoSlots,
			Rights: protocol.Rights{CanPublish: true, CanSubscribe: true}, Publishing: protocol.Publishing{Microphone: true},
			ICE: c.generations, RemoteFingerprint: answer.Fingerprint, Replica: c.owner.replica,
		})
	}
}

func (c *call) runWithHeartbeats(duration time.Duration, isOwnerAlive bool) {
	for range duration / (100 * time.Millisecond) {
		c.loop.RunFor(100 * time.Millisecond)
		c.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: isOwnerAlive, IsSilenceReply: true, Epoch: 1}})
	}
}

func (c *call) getRejoinRequestCount() int {
	return len(getSent(c.fixture, func(message *protocol.ClientMessage) *protocol.Rejoin { return message.Rejoin }))
}

func TestNominationMovesSessionToStandby(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped = true
	c.runWithHeartbeats(300*time.Millisecond, false)
	c.standby.HandleCommand(mediaplane.PromoteRoom{Room: c.standby.room})
	c.loop.RunFor(oneWayDelay + time.Millisecond)
	expectEqual(t, "selected address", c.standby.address, c.client.session.selectedAddress)
	expectEqual(t, "epoch before the held offer is applied", 1, c.client.session.epoch)
	c.loop.RunFor(maxApplyDelay)
	expectEqual(t, "epoch", 2, c.client.session.epoch)

	c.owner.isStopped = false
	c.runWithHeartbeats(10*time.Second, true)
	expectEqual(t, "selected address after the old owner woke", c.standby.address, c.client.session.selectedAddress)
	expectEqual(t, "takeovers", 1, len(getEvents[TakenOver](c.fixture)))
	expectEqual(t, "rejoins", 0, len(getEvents[Rejoining](c.fixture)))
}

func TestWatchdogRejoinsWithinOneSecondWhenNoNodeTakesOver(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped = true
	c.runWithHeartbeats(700*time.Millisecond, false)
	expectEqual(t, "early rejoins", 0, len(getEvents[Rejoining](c.fixture)))
	c.runWithHeartbeats(200*time.Millisecond, false)
	expectEqual(t, "rejoin", Rejoining{SessionID: 1, Cause: RejoinSilence}, getEvents[Rejoining](c.fixture)[0])
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestWatchdogWaitsLongerWhileOwnerIsAlive(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped, c.standby.isStopped = true, true
	c.runWithHeartbeats(maxSilence-200*time.Millisecond, true)
	expectEqual(t, "early rejoins", 0, len(getEvents[Rejoining](c.fixture)))
	c.runWithHeartbeats(400*time.Millisecond, true)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestOutageOfOwnLinkKeepsSession(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped, c.standby.isStopped = true, true
	c.loop.RunFor(2 * time.Second)
	c.owner.isStopped, c.standby.isStopped = false, false
	c.runWithHeartbeats(2*time.Second, true)
	expectEqual(t, "cancelled rejoins", 1, len(getEvents[RejoinCancelled](c.fixture)))
	expectEqual(t, "rejoin requests", 0, c.getRejoinRequestCount())
}

func TestStandbyLearnsNewClientAddress(t *testing.T) {
	c := newCall(t)
	c.clientAddress = netip.MustParseAddrPort("198.51.100.1:7")
	c.client.HandleNetworkChange()
	c.loop.RunFor(time.Millisecond)
	c.acknowledgeJoin()
	c.runWithHeartbeats(time.Second, true)
	c.owner.isStopped = true
	c.standby.HandleCommand(mediaplane.PromoteRoom{Room: c.standby.room})
	c.runWithHeartbeats(200*time.Millisecond, false)
	expectEqual(t, "epoch", 2, c.client.session.epoch)
}

func TestRevokedOfferIsNotApplied(t *testing.T) {
	c := newCall(t)
	c.receive(protocol.ServerMessage{Revoke: &protocol.Revoke{Epoch: 2}})
	c.receive(protocol.ServerMessage{Takeover: &protocol.Takeover{Epoch: 2}})
	c.runWithHeartbeats(time.Second, true)
	expectEqual(t, "epoch", 1, c.client.session.epoch)
	expectEqual(t, "is protected", false, c.client.session.protection.IsProtected)
}

func TestLeaveDuringSilenceEndsWatchdog(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped = true
	c.runWithHeartbeats(500*time.Millisecond, false)
	c.client.Leave()
	c.runWithHeartbeats(2*time.Second, false)
	expectEqual(t, "rejoins", 0, len(getEvents[Rejoining](c.fixture)))
}

func TestWatchdogRejoinsWhenOwnerDiesDuringSilence(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped = true
	c.runWithHeartbeats(2*time.Second, true)
	c.loop.RunFor(silenceTimeout)
	expectEqual(t, "rejoins", 1, len(getEvents[Rejoining](c.fixture)))
}

func TestWatchdogRejoinsFromOwnerThatReceivesNothing(t *testing.T) {
	c := newCall(t)
	c.handleDatagram = func(netip.AddrPort, []byte) {}
	c.runWithHeartbeats(time.Second, false)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestRejoinTakesAnotherGatewayWhenBothAreSilent(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped = true
	c.loop.RunFor(silenceTimeout + probeInterval + 100*time.Millisecond)
	expectEqual(t, "connection count", 2, len(c.connections))
	c.acknowledgeJoin()
	c.loop.RunFor(recoveryDelay + pollInterval)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestOfferOfEarlierOwnerCausesRejoinOnlyAfterJoined(t *testing.T) {
	c := newCall(t)
	c.receive(protocol.ServerMessage{Takeover: &protocol.Takeover{Epoch: 2}})
	offer := protocol.ServerMessage{Offer: &protocol.Offer{SessionID: 1, Generation: 3, Epoch: 1}}
	c.receive(offer)
	expectEqual(t, "rejoin requests after an offer in flight", 0, c.getRejoinRequestCount())
	c.acknowledgeJoin()
	c.receive(offer)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}
