package tcp

import (
	"io"
	"testing"
)

func TestDrainIsReportedOnlyAfterThePeerHasRead(t *testing.T) {
	sender, receiver := connectPair(t)
	// The kernel would take all of it without the limit, and the receiver's buffer does not.
	const byteCount = 1 << 20
	requireNoError(t, receiver.socket.SetReadBuffer(64<<10))
	requireNoError(t, sender.LimitUnsentBytes(8<<10))
	sender.EnableBacklog(byteCount)
	_, err := sender.Write(make([]byte, byteCount))
	requireNoError(t, err)
	drained := make(chan struct{}, 1)
	sender.RunWhenDrained(func() { drained <- struct{}{} })
	if len(drained) > 0 {
		t.Fatalf("a drain was reported before the peer had read any of %d bytes", byteCount)
	}
	_, err = io.CopyN(io.Discard, receiver, byteCount)
	requireNoError(t, err)
	<-drained
}
