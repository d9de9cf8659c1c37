package worker

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker/workertest"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/srtp"
	"github.com/curvato/steadycall/protocol"
)

const oneWayDelay = 10 * time.Millisecond

var (
	ownerRoom   = mediaplane.RoomKey{Name: "room", Epoch: 1}
	standbyRoom = mediaplane.RoomKey{Name: "room", Epoch: 2}
)

// testSuite pairs the deterministic handshake with the real cipher.
type testSuite struct{ secure.Suite }

func (testSuite) NewCipher(config secure.CipherConfig) (secure.Cipher, error) {
	return srtp.NewCipher(config)
}

type testNode struct {
	*Worker
	address netip.AddrPort
	events  []mediaplane.Event
}

type testClient struct {
	*workertest.Client
	address     netip.AddrPort
	audioCounts map[profile.Epoch]int
}

// fixture is an owner, a standby and two clients on a virtual network.
type fixture struct {
	loop           *eventloop.Loop
	hosts          map[netip.AddrPort]func(source netip.AddrPort, packet []byte)
	owner, standby *testNode
	clients        [2]*testClient
}

func (f *fixture) sendPacket(source, destination netip.AddrPort, packet []byte) {
	packet = slices.Clone(packet)
	f.loop.RunAfter(oneWayDelay, func() {
		if f.hosts[source] != nil && f.hosts[destination] != nil {
			f.hosts[destination](source, packet)
		}
	})
}

func newFixture() *fixture { return newFixtureAtSequence(65536 - 100) }

func newFixtureAtSequence(firstSequence uint16) *fixture {
	f := &fixture{loop: eventloop.New(eventloop.Time(time.Hour)), hosts: map[netip.AddrPort]func(netip.AddrPort, []byte){}}
	random := rand.New(rand.NewPCG(1, 2))
	addNode := func(address string, command mediaplane.OpenRoom) *testNode {
		node := &testNode{address: netip.MustParseAddrPort(address)}
		node.Worker = New(Config{
			Loop: f.loop, Random: random, Suite: testSuite{simcrypto.NewSuite(f.loop, random)},
			ReadBusyTime: func() time.Duration { return 0 },
			Send:         func(destination ice.Endpoint, packet []byte) { f.sendPacket(node.address, destination.Address, packet) },
			Emit:         func(event mediaplane.Event) { node.events = append(node.events, event) },
		})
		node.HandleCommand(command)
		f.hosts[node.address] = func(source netip.AddrPort, packet []byte) {
			node.ExpectPacket(ice.Endpoint{Address: source}, packet)
			node.PrefetchExpected()
			node.HandlePacket(ice.Endpoint{Address: source}, packet)
		}
		return node
	}
	f.owner = addNode("192.0.2.1:1", mediaplane.OpenRoom{Room: ownerRoom})
	f.standby = addNode("192.0.2.2:1", mediaplane.OpenRoom{Room: standbyRoom, IsStandby: true})
	for i := range f.clients {
		client := &testClient{address: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.9"), uint16(i+1)), audioCounts: map[profile.Epoch]int{}}
		client.Client = workertest.NewClient(workertest.Config{
			Loop: f.loop, Suite: testSuite{simcrypto.NewSuite(f.loop, random)},
			Key:             mediaplane.SessionKey{Room: ownerRoom, MemberID: protocol.MemberID(i + 1), SessionID: 1},
			NodeFingerprint: f.owner.config.Suite.GetFingerprint(),
			Nodes:           []netip.AddrPort{f.owner.address, f.standby.address},
			FirstSequence:   firstSequence,
			Send:            func(destination netip.AddrPort, packet []byte) { f.sendPacket(client.address, destination, packet) },
			HandleAudio:     func(epoch profile.Epoch) { client.audioCounts[epoch]++ },
		})
		f.clients[i], f.hosts[client.address] = client, client.HandlePacket
	}
	return f
}

// startCall runs a call for one second, and then replicates it to the standby.
func startCall() *fixture {
	f := newFixture()
	for _, client := range f.clients {
		f.owner.HandleCommand(client.Description)
	}
	f.loop.RunFor(time.Second)
	for _, change := range filterEvents[mediaplane.ReplicaChanged](f.owner) {
		description := f.clients[change.Key.MemberID-1].Description
		description.Key.Room, description.Replica = standbyRoom, change.Replica
		f.standby.HandleCommand(description)
	}
	return f
}

func filterEvents[T mediaplane.Event](node *testNode) (matches []T) {
	for _, event := range node.events {
		if match, ok := event.(T); ok {
			matches = append(matches, match)
		}
	}
	return matches
}

func (n *testNode) getDropCounters() mediaplane.DropCounters {
	n.HandleCommand(mediaplane.Probe{})
	return n.events[len(n.events)-1].(mediaplane.ProbeReply).Dropped
}

// expectAudio runs for one second, in which 50 packets are spoken.
func (f *fixture) expectAudio(t *testing.T, epoch profile.Epoch, minCount, maxCount int) {
	t.Helper()
	for _, client := range f.clients {
		clear(client.audioCounts)
	}
	f.loop.RunFor(time.Second)
	for i, client := range f.clients {
		if actual := client.audioCounts[epoch]; actual < minCount || actual > maxCount {
			t.Errorf("client %d, epoch %d: expected %d to %d audio packets, actual %d", i, epoch, minCount, maxCount, actual)
		}
	}
}

func TestStandbyContinuesCallAfterSequenceWrap(t *testing.T) {
	f := startCall()
	f.expectAudio(t, ownerRoom.Epoch, 49, 51)
	f.expectAudio(t, standbyRoom.Epoch, 0, 0)
	delete(f.hosts, f.owner.address)
	f.standby.HandleCommand(mediaplane.PromoteRoom{Room: standbyRoom})
	f.expectAudio(t, standbyRoom.Epoch, 45, 51)
	var states []mediaplane.PathState
	for _, change := range filterEvents[mediaplane.PathChanged](f.standby) {
		states = append(states, change.State)
	}
	expected := []mediaplane.PathState{mediaplane.PathChecked, mediaplane.PathChecked, mediaplane.PathNominated, mediaplane.PathNominated}
	if dropped := f.standby.getDropCounters(); !slices.Equal(states, expected) || dropped.Authentication+dropped.UnsafeToSend != 0 {
		t.Errorf("path states: expected %v, actual %v; drops %+v", expected, states, dropped)
	}
}

func TestCheckClientsNeedsFreshResponse(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		f := startCall()
		f.loop.RunFor(time.Second)
		if isIsolated {
			delete(f.hosts, f.standby.address)
		}
		f.standby.HandleCommand(mediaplane.CheckClients{Room: standbyRoom})
		f.loop.RunFor(2 * oneWayDelay)
		if count := len(filterEvents[mediaplane.ClientsResponded](f.standby)); count > 1 || (count == 0) != isIsolated {
			t.Errorf("isIsolated %t: %d ClientsResponded events", isIsolated, count)
		}
	}
}

func TestNewTermOutlivesClosingOne(t *testing.T) {
	f := startCall()
	nextRoom := mediaplane.RoomKey{Name: ownerRoom.Name, Epoch: 3}
	f.owner.HandleCommand(mediaplane.OpenRoom{Room: nextRoom, IsStandby: true})
	for _, change := range filterEvents[mediaplane.ReplicaChanged](f.owner) {
		description := f.clients[change.Key.MemberID-1].Description
		description.Key.Room, description.Replica = nextRoom, change.Replica
		f.owner.HandleCommand(description)
	}
	f.loop.RunFor(time.Second)
	f.owner.HandleCommand(mediaplane.CloseRoom{Room: ownerRoom})
	f.owner.HandleCommand(mediaplane.PromoteRoom{Room: nextRoom})
	f.expectAudio(t, nextRoom.Epoch, 45, 51)
}

func TestRemovalFreesEverything(t *testing.T) {
	f := startCall()
	f.owner.HandleCommand(mediaplane.RemoveSession{Key: f.clients[0].Description.Key})
	f.loop.RunFor(2 * oneWayDelay)
	f.expectAudio(t, ownerRoom.Epoch, 0, 0)
	f.owner.HandleCommand(mediaplane.CloseRoom{Room: ownerRoom})
	f.owner.events = nil
	f.loop.RunFor(time.Minute)
	if w := f.owner; len(w.rooms)+len(w.sessionsByUsername)+len(w.endpoints.sessions)+len(w.events) != 0 {
		t.Errorf("left over: rooms %v, usernames %v, endpoints %v, events %v", w.rooms, w.sessionsByUsername, w.endpoints.sessions, w.events)
	}
}

func TestWrongFingerprintFailsSession(t *testing.T) {
	f := newFixture()
	description := f.clients[0].Description
	description.RemoteFingerprint = secure.FormatFingerprint([32]byte{})
	f.owner.HandleCommand(description)
	f.loop.RunFor(time.Second)
	changes := filterEvents[mediaplane.PathChanged](f.owner)
	if last := changes[len(changes)-1]; last.State != mediaplane.PathFailed || last.Cause == "" || len(filterEvents[mediaplane.ReplicaChanged](f.owner)) > 0 {
		t.Errorf("expected PathFailed with a cause and no replica, actual %+v", f.owner.events)
	}
}

func TestBadPacketsAreCountedAndDisturbNoCall(t *testing.T) {
	f := startCall()
	known, unknown := ice.Endpoint{Address: f.clients[0].address}, ice.Endpoint{Address: netip.MustParseAddrPort("192.0.2.99:9")}
	forgedRTP := append([]byte{0x80, profile.PayloadTypeOpus}, make([]byte, 100)...)
	var codec ice.Codec
	f.owner.HandlePacket(known, []byte{1})
	f.owner.HandlePacket(known, make([]byte, 30))
	f.owner.HandlePacket(known, append(forgedRTP, make([]byte, MaxPacketSize)...))
	f.owner.HandlePacket(known, forgedRTP)
	f.owner.HandlePacket(unknown, forgedRTP)
	f.owner.HandlePacket(unknown, codec.EncodeRequest(ice.Request{LocalUsername: "client", RemoteUsername: f.clients[0].Description.ICE[0].LocalUsername}))
	expected := mediaplane.DropCounters{Malformed: 3, Authentication: 2, UnknownAddress: 1}
	if actual := f.owner.getDropCounters(); actual != expected {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
	f.expectAudio(t, ownerRoom.Epoch, 49, 51)
}

func FuzzHandlePacket(f *testing.F) {
	f.Add([]byte("\x80\x6f\x00\x01 an RTP packet with a wrong tag"))
	f.Add([]byte("\x81\xc9\x00\x01 an RTCP packet with a wrong tag"))
	f.Add([]byte("\x16\x02 a DTLS record after the handshake"))
	f.Add(slices.Clone(new(ice.Codec).EncodeRequest(ice.Request{LocalUsername: "client", RemoteUsername: "0000"})))
	f.Add(slices.Clone(new(ice.Codec).EncodeRequest(ice.Request{LocalUsername: "client", RemoteUsername: "0000" + protocol.SilenceSuffix})))
	call := startCall()
	f.Fuzz(func(t *testing.T, packet []byte) {
		before := call.owner.totals.PacketsOut
		call.owner.HandlePacket(ice.Endpoint{Address: call.clients[0].address}, packet)
		if call.owner.totals.PacketsOut != before {
			t.Error("an unauthenticated packet caused a reply")
		}
	})
}
