package sdk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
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
	calls     []*call
	replicas  map[protocol.MemberID]*mediaplane.Replica
	isStopped bool
}

// call is a client in a protected session, which sends audio and so receives feedback.
type call struct {
	*fixture
	memberID       protocol.MemberID
	owner, standby *testNode
	generations    []mediaplane.ICEGeneration
	clientAddress  netip.AddrPort
	subscription   protocol.Subscription
	audioLevel     uint8
	audioTimer     *eventloop.Timer
	random         *rand.Rand
	// dropsVideo discards the large datagrams to the client.
	dropsVideo bool
	// lacksSubscribeRight must be set before connectClient.
	lacksSubscribeRight bool
}

func newCall(t *testing.T) *call {
	c := prepareCall(t)
	c.connectClient()
	return c
}

// prepareCall starts the nodes, and connects no client.
func prepareCall(t *testing.T) *call {
	c := &call{
		fixture: newJoinedFixture(t), memberID: ownID,
		clientAddress: netip.MustParseAddrPort("192.0.2.9:9"), random: rand.New(rand.NewPCG(3, 4)),
	}
	c.owner, c.standby = c.newNode(1), c.newNode(2)
	return c
}

func (c *call) connectClient() {
	c.owner.calls, c.standby.calls = append(c.owner.calls, c), append(c.standby.calls, c)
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
	expectEqual(c.t, "connected sessions", 1, len(getEvents[SessionConnected](c.fixture)))
	expectEqual(c.t, "protection", ProtectionChanged{IsProtected: true, StandbyAddress: c.standby.address}, getEvents[ProtectionChanged](c.fixture)[0])
}

func (c *call) newNode(epoch profile.Epoch) *testNode {
	node := &testNode{
		address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(epoch)), replicas: map[protocol.MemberID]*mediaplane.Replica{},
		room: mediaplane.RoomKey{Name: "room", Epoch: epoch}, suite: simcrypto.NewSuite(c.loop, c.random),
	}
	node.Worker = worker.New(worker.Config{
		Loop: c.loop, Random: c.random, Suite: node.suite,
		Send: func(destination ice.Endpoint, payload []byte) {
			for _, member := range node.calls {
				if packet := bytes.Clone(payload); !node.isStopped && destination.Address == member.clientAddress && (!member.dropsVideo || len(packet) < 500) {
					c.loop.RunAfter(oneWayDelay, func() { member.client.HandleDatagram(node.address, packet) })
				}
			}
		},
		Emit: func(event mediaplane.Event) {
			if changed, ok := event.(mediaplane.ReplicaChanged); ok {
				node.replicas[changed.Key.MemberID] = changed.Replica
			}
		},
	})
	node.HandleCommand(mediaplane.OpenRoom{Room: node.room, IsStandby: epoch > 1})
	c.loop.RunEvery(50*time.Millisecond, node.sendProof)
	return node
}

// sendProof lists every member that has been offered a standby, and that publishes a source.
func (n *testNode) sendProof() {
	term := beacon.Term{End: n.calls[0].loop.Now()}
	proof := beacon.Proof{Ownership: []beacon.Term{term}, Roster: term}
	for _, member := range n.calls {
		if publishing := member.client.publishing; len(member.generations) > 1 && publishing != (protocol.Publishing{}) {
			proof.Senders = append(proof.Senders, beacon.Sender{MemberID: member.memberID, Publishing: publishing})
		}
	}
	n.HandleCommand(mediaplane.SetProof{Room: n.room, Proof: proof})
}

func (c *call) sendOffer(nodes ...*testNode) {
	generation := mediaplane.ICEGeneration{Generation: uint32(len(c.generations) + 1)}
	generation.LocalUsername, generation.LocalPassword = ice.NewCredentials(c.random)
	config := sdp.OfferConfig{
		Transport: sdp.Transport{Username: generation.LocalUsername, Password: generation.LocalPassword, Fingerprint: c.owner.suite.GetFingerprint()},
		SessionID: 1, Generation: generation.Generation, Epoch: 1, VideoSlots: protocol.DefaultVideoSlots, HasBeacon: true,
	}
	for _, node := range nodes {
		config.Nodes = append(config.Nodes, sdp.Node{Epoch: node.room.Epoch, Candidates: []ice.Candidate{{Address: node.address, Protocol: ice.ProtocolUDP}}})
	}
	offer := &protocol.Offer{SessionID: 1, Generation: generation.Generation, Epoch: 1, SDP: sdp.BuildOffer(config)}
	if len(nodes) > 1 {
		config.Epoch = 2
		offer.Standby = &protocol.StandbyOffer{Epoch: 2, SDP: sdp.BuildOffer(config), Addresses: []string{c.standby.address.String()}}
	}
	if len(nodes) > 1 {
		offer.IsFragment, offer.SDP, offer.Standby.SDP = true, sdp.BuildFragment(config.Transport, config.Nodes), ""
	}
	c.receive(protocol.ServerMessage{Offer: offer})
	answer, err := sdp.ParseCredentials(c.client.session.answer.SDP)
	expectEqual(c.t, "ParseCredentials error", nil, err)
	generation.RemoteUsername, generation.RemotePassword = answer.Username, answer.Password
	c.generations = append(c.generations, generation)
	c.putSession(nodes...)
}

func (c *call) putSession(nodes ...*testNode) {
	for _, node := range nodes {
		node.HandleCommand(mediaplane.PutSession{
			Key: mediaplane.SessionKey{Room: node.room, MemberID: c.memberID, SessionID: 1}, VideoSlots: protocol.DefaultVideoSlots,
			Rights: protocol.Rights{CanPublish: true, CanSubscribe: !c.lacksSubscribeRight}, Publishing: c.client.publishing, Subscription: c.subscription,
			ICE: c.generations, RemoteFingerprint: c.client.environment.Crypto.GetFingerprint(), Replica: c.owner.replicas[c.memberID],
			Capabilities: profile.Capabilities{HasBeacon: true}, RejoinCount: c.getRejoinRequestCount(),
		})
	}
}

func (c *call) runWithHeartbeats(duration time.Duration, isOwnerAlive bool) {
	for range duration / (100 * time.Millisecond) {
		c.loop.RunFor(100 * time.Millisecond)
		c.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: isOwnerAlive, Epoch: 1}})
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

func TestWatchdogRejoinsWithinOneSecondAlthoughOwnerIsAlive(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped, c.standby.isStopped = true, true
	c.runWithHeartbeats(900*time.Millisecond, true)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestOutageOfOwnLinkKeepsSession(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped, c.standby.isStopped = true, true
	c.loop.RunFor(4 * time.Second)
	c.owner.isStopped, c.standby.isStopped = false, false
	c.acknowledgeJoin()
	c.runWithHeartbeats(time.Second, true)
	expectEqual(t, "rejoins that ended without an offer", 0, len(getEvents[Rejoined](c.fixture)))
	c.sendOffer(c.owner, c.standby)
	c.runWithHeartbeats(3*time.Second, true)
	expectEqual(t, "end of the rejoin", Rejoined{SessionID: 1, HasKeptSession: true}, getEvents[Rejoined](c.fixture)[0])
	expectEqual(t, "rejoins", 1, len(getEvents[Rejoining](c.fixture)))
	for _, connection := range c.connections {
		for _, message := range connection.sent {
			expectEqual(t, "request for a new session", false, message.Rejoin != nil && !message.Rejoin.KeepsSession)
		}
	}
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

func TestWatchdogRejoinsFromOwnerThatReceivesNothing(t *testing.T) {
	c := newCall(t)
	c.handleDatagram = func(netip.AddrPort, []byte) {}
	c.runWithHeartbeats(time.Second, false)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestRejoinTakesAnotherGatewayWhenBothAreSilent(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped = true
	c.loop.RunFor(replyTimeout + probeInterval + 100*time.Millisecond)
	expectEqual(t, "connection count", 2, len(c.connections))
	expectEqual(t, "rejoin requests behind the Resume", 1, c.getRejoinRequestCount())
	c.acknowledgeJoin()
	expectEqual(t, "rejoin requests after Joined", 2, c.getRejoinRequestCount())
}

func TestRejoinDialsAfterBackoffWhenDialFails(t *testing.T) {
	for expectedCount, failConnection := range map[int]func(ConnectionHandler){
		3: ConnectionHandler.HandleClose,
		2: func(handler ConnectionHandler) {
			handler.HandleMessage(&protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorUnavailable}})
		},
	} {
		c := newCall(t)
		c.owner.isStopped = true
		c.loop.RunFor(replyTimeout + probeInterval + 100*time.Millisecond)
		failConnection(c.connections[1].handler)
		c.loop.RunFor(minBackoff + pollInterval)
		expectEqual(t, "connection count", expectedCount, len(c.connections))
	}
}

func TestRejoinKeepsItsConnectionsUntilALaterOneAttaches(t *testing.T) {
	c := newCall(t)
	c.owner.isStopped = true
	for range 25 {
		c.loop.RunFor(100 * time.Millisecond)
		c.connections[0].handler.HandleMessage(&protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
	}
	formatClosedStates := func() string {
		return fmt.Sprint(c.connections[0].isClosed, c.connections[1].isClosed, c.connections[2].isClosed)
	}
	expectEqual(t, "connection count", 3, len(c.connections))
	expectEqual(t, "closed states while no owner is alive", "false false false", formatClosedStates())
	c.connections[1].handler.HandleMessage(&protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID}})
	expectEqual(t, "closed states after Joined", "true false false", formatClosedStates())
	c.receive(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorUnavailable, IsFatal: true}})
	expectEqual(t, "closed states after a refusal", "true false true", formatClosedStates())
	expectEqual(t, "SignallingChanged events", 0, len(getEvents[SignallingChanged](c.fixture)))
}

func TestOnlyAConfirmedEarlierOwnerReplacesALaterOneThatSendsPackets(t *testing.T) {
	for _, isProvisional := range []bool{false, true} {
		c := newCall(t)
		c.receive(protocol.ServerMessage{Takeover: &protocol.Takeover{Epoch: 2}})
		c.owner.isStopped = true
		for range (time.Second + mediaLossTimeout) / pollInterval {
			c.client.supervisor.handlePacket()
			c.loop.RunFor(pollInterval)
		}
		c.receive(protocol.ServerMessage{Joined: &protocol.Joined{MemberID: ownID, IsProvisional: isProvisional}})
		c.receive(protocol.ServerMessage{Offer: &protocol.Offer{SessionID: 1, Generation: 3, Epoch: 1}})
		requests := getSent(c.fixture, func(message *protocol.ClientMessage) *protocol.Rejoin { return message.Rejoin })
		expectEqual(t, "KeepsSession of the latest request", isProvisional, requests[len(requests)-1].KeepsSession)
	}
}

func TestOfferOfEarlierOwnerCausesRejoinOnlyAfterJoinedAndWithoutMedia(t *testing.T) {
	c := newCall(t)
	c.receive(protocol.ServerMessage{Takeover: &protocol.Takeover{Epoch: 2}})
	offer := protocol.ServerMessage{Offer: &protocol.Offer{SessionID: 1, Generation: 3, Epoch: 1}}
	c.receive(offer)
	expectEqual(t, "rejoin requests after an offer in flight", 0, c.getRejoinRequestCount())
	c.acknowledgeJoin()
	c.client.supervisor.handlePacket()
	c.receive(offer)
	expectEqual(t, "rejoin requests while the later owner sends packets", 0, c.getRejoinRequestCount())
	c.owner.isStopped = true
	c.loop.RunFor(probeInterval + 100*time.Millisecond)
	c.receive(offer)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestEachFurtherSessionHasItsOwnPort(t *testing.T) {
	c := newCall(t)
	expectEqual(t, "port changes after an ICE restart", 0, c.portChangeCount)
	c.receive(protocol.ServerMessage{Offer: &protocol.Offer{SessionID: 2, Generation: 1, Epoch: 1, SDP: sdp.BuildOffer(sdp.OfferConfig{
		Transport: sdp.Transport{Username: "username", Password: "password-of-22-letters", Fingerprint: c.owner.suite.GetFingerprint()},
		SessionID: 2, Generation: 1, Epoch: 1, VideoSlots: protocol.DefaultVideoSlots,
		Nodes: []sdp.Node{{Epoch: 1, Candidates: []ice.Candidate{{Address: c.owner.address, Protocol: ice.ProtocolUDP}}}},
	})}})
	expectEqual(t, "port changes after a new session", 1, c.portChangeCount)
}
