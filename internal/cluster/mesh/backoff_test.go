package mesh

import (
	"net"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestHandshakeTimeoutDoublesAndResets(t *testing.T) {
	var backoff HandshakeBackoff
	var now eventloop.Time
	expectTimeout := func(address string, expected time.Duration) {
		t.Helper()
		if actual := backoff.TakeTimeout(now, address); actual != expected {
			t.Fatalf("timeout for %s: expected %s, actual %s", address, expected, actual)
		}
	}
	for _, factor := range []int{1, 2, 4, 8, 8} {
		timeout := time.Duration(factor) * ConnectTimeout
		expectTimeout("paused", timeout)
		now = now.Add(timeout)
		backoff.RecordTimeout(now, "paused", timeout)
		expectTimeout("healthy", ConnectTimeout)
	}
	expectTimeout("paused", maxHandshakeTimeout)
	expectTimeout("paused", ConnectTimeout)
	backoff.RecordTimeout(now, "paused", ConnectTimeout)
	now = now.Add(IdleTimeout)
	expectTimeout("paused", ConnectTimeout)
}

func TestRedialOfPausedPeerBacksOff(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer paused.Close()
	node, startTime := startNode(t, newClusterTLS(t), "127.0.0.1:0"), time.Now()
	for number := range uint64(2) {
		node.send(paused.Addr().String(), newNumberedEnvelope(number))
		node.expectDisconnect(paused.Addr().String())
	}
	if elapsed := time.Since(startTime); elapsed < 3*ConnectTimeout {
		t.Errorf("two dials took %s, expected at least %s", elapsed, 3*ConnectTimeout)
	}
}
