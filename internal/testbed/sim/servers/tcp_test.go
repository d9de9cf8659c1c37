package servers

import (
	"testing"
	"time"
)

// Within 300 ms the timeout of 200 ms can expire once, so the next retransmission follows within 400 ms.
func TestFastRetransmissionsDoNotLengthenTheTimeout(t *testing.T) {
	c := newTestCluster(t)
	for round := range 50 {
		p, pendingCount := c.newPipe(c.gateways[0], c.gateways[1], func() bool { return true }), 0
		c.gateways[0].SetImpairment(0.6, 0)
		for range 30 {
			pendingCount++
			p.send(100, func() { pendingCount-- })
			c.Loop.RunFor(10 * time.Millisecond)
		}
		c.gateways[0].SetImpairment(0, 0)
		c.Loop.RunFor(2*minRetransmissionTimeout + 10*time.Millisecond)
		if pendingCount != 0 {
			t.Fatalf("round %d: expected no pending message, actual %d", round, pendingCount)
		}
	}
}
