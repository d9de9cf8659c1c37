package dtls

import (
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/transport/secure"
)

// startHandshakePair connects two ends in memory, and calls done for the result of each.
func startHandshakePair(b *testing.B, suite secure.Suite, fingerprint string, done func()) {
	var handshakes [2]secure.Handshake
	started := make(chan struct{})
	defer close(started)
	for role := range handshakes {
		handshakes[role] = suite.StartHandshake(secure.HandshakeConfig{
			Role: secure.Role(role), RemoteFingerprint: fingerprint,
			Send: func(packet []byte) {
				<-started
				handshakes[1-role].HandlePacket(packet)
			},
			HandleResult: func(_ secure.Keys, err error) {
				if err != nil {
					b.Error(err)
				}
				done()
			},
		})
		b.Cleanup(handshakes[role].(*handshake).cancel)
	}
}

// BenchmarkSocketDelayInBurst reports how long a goroutine that reads a socket, as for heartbeats, waits
// behind 300 simultaneous handshakes on one processor.
func BenchmarkSocketDelayInBurst(b *testing.B) {
	const pairCount = 150
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	certificate := newCertificate(b)
	suite := NewSuite(certificate, func(callback func()) { callback() })
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	maxDelays := make(chan time.Duration)
	go func() {
		var maxDelay time.Duration
		for err := error(nil); err == nil; {
			startTime := time.Now()
			go func() { _, _ = socket.WriteTo([]byte{0}, socket.LocalAddr()) }()
			_, _, err = socket.ReadFrom(make([]byte, 1))
			maxDelay = max(maxDelay, time.Since(startTime))
		}
		maxDelays <- maxDelay
	}()
	for b.Loop() {
		var results sync.WaitGroup
		results.Add(2 * pairCount)
		for range pairCount {
			startHandshakePair(b, suite, certificate.fingerprint, results.Done)
		}
		results.Wait()
	}
	_ = socket.Close()
	b.ReportMetric(float64((<-maxDelays).Milliseconds()), "max-delay-ms")
}
