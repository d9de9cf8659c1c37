package stream

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/pion/stun/v4"

	"github.com/curvato/steadycall/internal/transport/ice"
)

func TestTCPCheckThatPrecedesItsCredentialsIsAnswered(t *testing.T) {
	var deliveryCount atomic.Int32
	conn := dialServer(t, netip.AddrPort{}, func(server *Server, source ice.Endpoint, packet []byte) {
		if deliveryCount.Add(1) > 2 {
			echoPacket(server, source, packet)
		}
	})
	check := stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw
	expected := append(binary.BigEndian.AppendUint16(nil, uint16(len(check))), check...)
	_, _ = conn.Write(expected)
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("expected %x, actual %x, error %v", expected, actual, err)
	}
}

func TestRedeliveryEndsAtAnAnswerOrItsLimit(t *testing.T) {
	for answerCount, expectedCount := range map[int]int{2: 2, 100: 7} {
		synctest.Test(t, func(t *testing.T) {
			var c connection
			deliveryCount := 0
			c.redeliverCheck(t.Context(), func() {
				deliveryCount++
				c.isAnswered.Store(deliveryCount == answerCount)
			})
			if deliveryCount != expectedCount {
				t.Errorf("answer at delivery %d: expected %d deliveries, actual %d", answerCount, expectedCount, deliveryCount)
			}
		})
	}
}
