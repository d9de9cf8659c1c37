package checker

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// sendRTX sends one packet of 1,000 IP bytes every interval, which is 1 Mbps at 8 ms.
func (n *testNode) sendRTX(epoch profile.Epoch, interval, duration time.Duration) {
	const overhead = 28 + 16 + 24
	for range duration / interval {
		n.send(n.encryptRTP(rtp.Header{SSRC: epoch.GetRTXSSRC(0), PayloadType: profile.PayloadTypeVP8RTX}, make([]byte, 1000-overhead)))
		n.loop.RunFor(interval)
	}
}

func TestBitrate(t *testing.T) {
	// addToSteadyFlow sends 1 Mbps, and one more packet every 40 ms.
	addToSteadyFlow := func(n *testNode, buildPacket func() []byte) {
		for range 100 {
			n.sendRTX(testEpoch, 8*millisecond, 40*millisecond)
			n.send(buildPacket())
		}
	}
	for name, test := range map[string]struct {
		run      func(n *testNode)
		expected string
	}{
		"109 percent": {func(n *testNode) { n.estimateKbps = 917; n.sendRTX(testEpoch, 8*millisecond, 5*second) }, ""},
		"111 percent": {func(n *testNode) { n.estimateKbps = 900; n.sendRTX(testEpoch, 8*millisecond, 5*second) }, "111.1% of its mean estimate of 900 kbps"},
		"rate follows a falling estimate": {func(n *testNode) {
			n.estimateKbps = 4000
			n.sendRTX(testEpoch, 2*millisecond, 3*second)
			n.estimateKbps = 250
			n.sendRTX(testEpoch, 32*millisecond, 3*second)
		}, ""},
		"rate lags a falling estimate": {func(n *testNode) {
			n.estimateKbps = 4000
			n.sendRTX(testEpoch, 2*millisecond, 3*second)
			n.estimateKbps = 250
			n.sendRTX(testEpoch, 2*millisecond, 50*millisecond)
			n.sendRTX(testEpoch, 32*millisecond, 3*second)
		}, "mean estimate"},
		"burst between window samples": {func(n *testNode) {
			n.sendRTX(testEpoch, 20*millisecond, 2200*millisecond)
			n.sendRTX(testEpoch, millisecond, 100*millisecond)
			n.sendRTX(testEpoch, 20*millisecond, 1780*millisecond)
			n.sendRTX(testEpoch, millisecond, 100*millisecond)
			n.sendRTX(testEpoch, 20*millisecond, 3*second)
		}, "mean estimate"},
		"burst in a term shorter than the window": {func(n *testNode) { n.sendRTX(testEpoch, millisecond, 300*millisecond) }, "120.0%"},
		"delay before the link bunches the packets": {func(n *testNode) {
			n.sendRTX(testEpoch, 8*millisecond, 3*second)
			n.loop.RunFor(800 * millisecond)
			for n.clockLag = 800 * millisecond; n.clockLag > 0; n.clockLag -= 7 * millisecond {
				n.sendRTX(testEpoch, millisecond, millisecond)
			}
			n.clockLag = 0
			n.sendRTX(testEpoch, 8*millisecond, 3*second)
		}, ""},
		"a takeover starts a new window": {func(n *testNode) {
			n.sendRTX(testEpoch, 8*millisecond, 3*second)
			n.address, n.clockLag = standbyAddress, 17*second
			n.sendRTX(testEpoch+1, 8*millisecond, 3*second)
		}, ""},
		"RTCP counts": {func(n *testNode) {
			report := rtcp.ReceiverReport{SSRC: testEpoch.GetRTCPSSRC(), ProfileExtensions: make([]byte, 600)}
			addToSteadyFlow(n, func() []byte { return n.encryptRTCP(n.requireNoError(report.Marshal()).([]byte)) })
		}, "mean estimate"},
		"STUN counts": {func(n *testNode) { addToSteadyFlow(n, func() []byte { return make([]byte, 600) }) }, "mean estimate"},
		"a resend counts, and its stale estimate does not": {func(n *testNode) {
			n.estimateKbps = 9000
			packet := n.encryptRTP(rtp.Header{SSRC: testEpoch.GetAudioSSRC(0)}, make([]byte, 600))
			n.estimateKbps = 1000
			addToSteadyFlow(n, func() []byte { return packet })
		}, "mean estimate"},
		"estimate below the floor": {func(n *testNode) { n.estimateKbps = 40; n.sendRTX(testEpoch, second, second) }, "does not cover one audio stream"},
		"no estimate":              {func(n *testNode) { n.estimateKbps = 0; n.sendRTX(testEpoch, second, second) }, "without its estimate"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, secure.ProfileAESGCM)
			node.estimateKbps = 1000
			test.run(node)
			expectViolation(t, &node.recorder.Finish().Findings, PromiseBitrate, test.expected)
		})
	}
}

func TestWindowsIntegrateTheEstimate(t *testing.T) {
	node := newTestNode(t, secure.ProfileAESGCM)
	node.estimateKbps = 1000
	node.sendRTX(testEpoch, 10*millisecond, 1500*millisecond)
	node.estimateKbps = 3000
	node.sendRTX(testEpoch, 10*millisecond, 1200*millisecond)
	expected := []Window{{2 * second, 800 * bwe.Kbps, 1500 * bwe.Kbps}, {2500 * millisecond, 800 * bwe.Kbps, 2000 * bwe.Kbps}}
	if actual := node.recorder.Finish().Windows; len(actual) != 2 || actual[0] != expected[0] || actual[1] != expected[1] {
		t.Errorf("Windows: expected %v, actual %v", expected, actual)
	}
}
