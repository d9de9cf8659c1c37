package udp

import (
	"fmt"
	"net/netip"
	"testing"
)

// BenchmarkSend measures one datagram of 1,100 bytes on loopback, where the
// sender also pays for delivery. Draining the receivers is not timed.
func BenchmarkSend(b *testing.B) {
	const receiverCount = 32
	for _, segmentCount := range []int{1, 2, 4, 8} {
		b.Run(fmt.Sprint("segments=", segmentCount), func(b *testing.B) {
			runner := newTestRunner(b)
			runner.batches = new(batches)
			defer runner.close()
			var sockets [1 + receiverCount]*Socket
			for i := range sockets {
				sockets[i], _ = runner.Listen(Config{Address: loopback}, func(netip.AddrPort, []byte) {})
			}
			packet := make([]byte, 1100)
			b.ResetTimer()
			for sentCount := 0; sentCount < b.N; sentCount += receiverCount * segmentCount {
				for i := range receiverCount * segmentCount {
					sockets[0].Send(sockets[1+i/segmentCount].GetAddress(), packet)
				}
				runner.batches.queue.flush()
				b.StopTimer()
				for _, receiver := range sockets[1:] {
					runner.batches.receiver.receiveBatch(receiver)
				}
				b.StartTimer()
			}
		})
	}
}
