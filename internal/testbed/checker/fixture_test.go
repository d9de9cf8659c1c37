package checker

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/srtp"
)

const (
	second      = time.Second
	millisecond = time.Millisecond
	testEpoch   = profile.Epoch(1)
)

var (
	ownerAddress   = netip.MustParseAddrPort("192.0.2.1:5000")
	standbyAddress = netip.MustParseAddrPort("192.0.2.2:5000")
)

// newTestPlan returns a minute-long plan with one room, whose members m0, m1, ... have constant 5 Mbps links.
func newTestPlan(memberCount int) *scenario.Plan {
	room := &scenario.Room{Name: "room", Codec: scenario.CodecVP8}
	for index := range memberCount {
		link := scenario.Link{Rate: scenario.RateSchedule{{Rate: 5 * bwe.Mbps}}, Delay: 20 * millisecond, Queue: 300 * millisecond}
		room.Members = append(room.Members, &scenario.Participant{Index: index, Room: room, Identity: fmt.Sprint("m", index), Profile: "good", Down: link, Up: link})
	}
	return &scenario.Plan{Scenario: &scenario.Scenario{}, Duration: time.Minute, Rooms: []*scenario.Room{room}, Participants: room.Members}
}

// expectViolation asserts that findings holds a violation of promise that
// mentions text, and none of another promise. An empty text expects no violation.
func expectViolation(t *testing.T, findings *Findings, promise Promise, text string) {
	t.Helper()
	for other, listed := range findings.Listed {
		if len(listed) > 0 && (Promise(other) != promise || text == "") {
			t.Errorf("expected no %s violation, actual %v", Promise(other), listed)
		}
	}
	if actual := fmt.Sprint(findings.Listed[promise]); text != "" && !strings.Contains(actual, text) {
		t.Errorf("expected a %s violation with %q, actual %s", promise, text, actual)
	}
}

type srtpSuite struct{ secure.Suite }

func (srtpSuite) NewCipher(config secure.CipherConfig) (secure.Cipher, error) {
	return srtp.NewCipher(config)
}

// testNode sends real SRTP into the tap of participant 0.
type testNode struct {
	t        testing.TB
	loop     *eventloop.Loop
	recorder *Recorder
	keys     secure.Keys
	cipher   secure.Cipher

	address      netip.AddrPort
	estimateKbps uint16
	// clockLag is how far the node's send times are behind the times at which packets enter the link.
	clockLag          time.Duration
	transportSequence uint16
	sequences         map[uint32]uint16
	// capture, if set, collects the packets in place of the tap.
	capture *[][]byte
}

func newTestNode(t testing.TB, srtpProfile uint16) *testNode {
	node := newHandshakingNode(t, srtpProfile)
	node.finishHandshake()
	return node
}

func newHandshakingNode(t testing.TB, srtpProfile uint16) *testNode {
	plan, loop := newTestPlan(3), eventloop.New(0)
	materialSize := map[uint16]int{secure.ProfileAESGCM: 56, secure.ProfileAESCM: 60}[srtpProfile]
	node := &testNode{
		t: t, loop: loop, keys: secure.Keys{Profile: srtpProfile, Material: make([]byte, materialSize)},
		address: ownerAddress, estimateKbps: 5000, transportSequence: 1<<16 - profile.TransportSequenceAlignment + 1, sequences: map[uint32]uint16{},
		recorder: NewRecorder(RecorderConfig{Loop: loop, Plan: plan, Member: plan.Participants[0], Crypto: srtpSuite{}}),
	}
	node.resetCipher()
	node.recorder.HandleEvent(sdk.SessionStarted{})
	return node
}

func (n *testNode) finishHandshake() {
	n.recorder.HandleEvent(sdk.SessionConnected{SRTPProfile: n.keys.Profile, KeyingMaterial: n.keys.Material})
}

func (n *testNode) resetCipher() {
	n.cipher = n.requireNoError(srtp.NewCipher(secure.CipherConfig{Keys: n.keys, Role: secure.RoleServer})).(secure.Cipher)
}

func (n *testNode) requireNoError(value any, err error) any {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
	return value
}

// encryptRTP numbers, stamps and encrypts a packet. An estimate of 0 omits its extension.
func (n *testNode) encryptRTP(header rtp.Header, payload []byte) []byte {
	header.Version, header.SequenceNumber = 2, n.sequences[header.SSRC]
	n.sequences[header.SSRC]++
	n.requireNoError(nil, header.SetExtension(profile.ExtensionTransportSequence, binary.BigEndian.AppendUint16(nil, n.transportSequence)))
	n.transportSequence++
	if n.estimateKbps > 0 {
		// The offset makes the stamp wrap soon.
		stamp := uint16((time.Duration(n.loop.Now()) - n.clockLag).Milliseconds() + 64000)
		n.requireNoError(nil, header.SetExtension(profile.ExtensionEstimate, binary.BigEndian.AppendUint32(nil, uint32(n.estimateKbps)<<16|uint32(stamp))))
	}
	plaintext := n.requireNoError((&rtp.Packet{Header: header, Payload: payload}).Marshal()).([]byte)
	return n.requireNoError(n.cipher.EncryptRTP(append(make([]byte, 0, 1500), plaintext...))).([]byte)
}

func (n *testNode) encryptRTCP(plaintext []byte) []byte {
	return n.requireNoError(n.cipher.EncryptRTCP(append(make([]byte, 0, 1500), plaintext...))).([]byte)
}

func (n *testNode) send(packet []byte) {
	if n.capture != nil {
		*n.capture = append(*n.capture, packet)
		return
	}
	n.recorder.HandleLinkEntry(n.address, packet, len(packet)+28)
}
