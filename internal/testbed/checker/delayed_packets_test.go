package checker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// sendDelayedRTX is sendRTX on a network that delays each packet by getDelay.
func (n *testNode) sendDelayedRTX(interval, duration time.Duration, getDelay func() time.Duration) {
	for range duration / interval {
		packet := n.encryptRTP(rtp.Header{SSRC: testEpoch.GetRTXSSRC(0), PayloadType: profile.PayloadTypeVP8RTX}, make([]byte, 932))
		n.loop.RunAfter(getDelay(), func() { n.send(packet) })
		n.loop.RunFor(interval)
	}
}

func TestDelayedPacketsCountAtTheirSendTime(t *testing.T) {
	for name, test := range map[string]struct {
		// estimateKbps applies while 1 Mbps is sent and delayed.
		estimateKbps uint16
		delayedShare float64
		maxDelay     time.Duration
		expected     string
	}{
		"109 percent with a fifth delayed": {917, 0.2, 8 * second, ""},
		"111 percent with a fifth delayed": {900, 0.2, 8 * second, "mean estimate"},
		"109 percent with most delayed":    {917, 0.9, 30 * second, ""},
		"111 percent with most delayed":    {900, 0.9, 30 * second, "mean estimate"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, undelayedDuration := range []time.Duration{0, 40 * second} {
				node, random := newTestNode(t, secure.ProfileAESGCM), rand.New(rand.NewPCG(1, 2))
				node.estimateKbps = 1000
				node.sendRTX(testEpoch, 8*millisecond, undelayedDuration)
				node.estimateKbps = test.estimateKbps
				node.sendDelayedRTX(8*millisecond, 10*second, func() time.Duration {
					if random.Float64() >= test.delayedShare {
						return 0
					}
					return 3*second + time.Duration(random.Int64N(int64(test.maxDelay-3*second)))
				})
				node.estimateKbps = 1000
				node.sendRTX(testEpoch, 8*millisecond, 40*second)
				expectViolation(t, &node.recorder.Finish().Findings, PromiseBitrate, test.expected)
			}
		})
	}
}

func TestBackdatedPacketsStillCount(t *testing.T) {
	node := newTestNode(t, secure.ProfileAESGCM)
	node.estimateKbps = 1000
	node.sendRTX(testEpoch, 8*millisecond, 40*second)
	node.clockLag = 20 * second
	node.sendRTX(testEpoch, 8*millisecond, second)
	expectViolation(t, &node.recorder.Finish().Findings, PromiseBitrate, "mean estimate")
}

func TestDelayedPacketsAreComparedWithTheirIndex(t *testing.T) {
	const delayedIndex, highestIndex = 1000, 1000 + 1<<15
	for name, test := range map[string]struct {
		earlier, delayed []string
		isReuse          bool
	}{
		"unused index":            {delayed: []string{"a"}},
		"resend":                  {earlier: []string{"a"}, delayed: []string{"a"}},
		"other ciphertext":        {earlier: []string{"a"}, delayed: []string{"b"}, isReuse: true},
		"two delayed ciphertexts": {delayed: []string{"a", "b"}, isReuse: true},
	} {
		t.Run(name, func(t *testing.T) {
			var history nonceHistory
			hasError := false
			addPackets := func(index int64, ciphertexts ...string) {
				for _, ciphertext := range ciphertexts {
					_, err := history.add(index, []byte(ciphertext))
					hasError = hasError || err != nil
				}
			}
			addPackets(delayedIndex, test.earlier...)
			for index := int64(delayedIndex + 1); index <= highestIndex; index++ {
				addPackets(index, "c")
			}
			addPackets(delayedIndex, test.delayed...)
			if hasError != test.isReuse {
				t.Errorf("reuse reported: expected %t, actual %t", test.isReuse, hasError)
			}
			if _, err := history.add(delayedIndex-1, nil); err == nil {
				t.Error("expected an error for an index beyond the history, actual none")
			}
		})
	}
}
