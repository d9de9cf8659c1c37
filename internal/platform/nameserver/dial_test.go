package nameserver

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/nameserver/nameservertest"
)

const lookupDuration = 500 * time.Millisecond

var lookupCount atomic.Int64

func init() {
	nameservertest.Install(func() time.Duration {
		lookupCount.Add(1)
		return lookupDuration
	})
}

// listenOnLoopback returns the port of a listener on 127.0.0.1.
func listenOnLoopback(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return port
}

// dialUntilConnected repeats a dial of timeout, with retryDelay between two.
func dialUntilConnected(t *testing.T, address string, timeout, retryDelay time.Duration) {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(retryDelay) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		connection, err := Dial(ctx, new(net.Dialer), address)
		cancel()
		if err == nil {
			_ = connection.Close()
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("no dial of %s has succeeded within %s: %v", address, testTimeout, err)
		}
	}
}

func TestRepeatedDialOutlastsASlowLookup(t *testing.T) {
	dialUntilConnected(t, "repeated.test.:"+listenOnLoopback(t), lookupDuration/3, 0)
}

func TestLookupThatEndsBetweenTwoDialsServesTheSecond(t *testing.T) {
	dialUntilConnected(t, "between.test.:"+listenOnLoopback(t), lookupDuration/2, lookupDuration)
}

func TestHostNameIsResolvedAgainAfterTheRetention(t *testing.T) {
	address := "moved.test.:" + listenOnLoopback(t)
	dialUntilConnected(t, address, testTimeout, 0)
	initialCount := lookupCount.Load()
	for deadline := time.Now().Add(testTimeout); lookupCount.Load() == initialCount; time.Sleep(lookupDuration / 2) {
		if time.Now().After(deadline) {
			t.Fatalf("no second lookup has begun within %s", testTimeout)
		}
		dialUntilConnected(t, address, testTimeout, 0)
	}
}

func TestDialContinuesAfterAnAddressThatFailsOrIsSilent(t *testing.T) {
	errRefused := errors.New("refused")
	// The dialer sends nothing to 127.0.0.2, which is silent, or to 127.0.0.3, which refuses.
	dialer := &net.Dialer{ControlContext: func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		switch {
		case strings.HasPrefix(address, "127.0.0.2:"):
			<-ctx.Done()
			return ctx.Err()
		case strings.HasPrefix(address, "127.0.0.3:"):
			return errRefused
		}
		return nil
	}}
	port := listenOnLoopback(t)
	for _, test := range []struct {
		lastOctets    []byte
		timeout       time.Duration
		expectedError error
	}{
		{[]byte{2, 1}, testTimeout, nil},
		{[]byte{3, 2, 3, 1}, testTimeout, nil},
		{[]byte{3, 3}, testTimeout, errRefused},
		{[]byte{2, 2}, 2 * nextAddressDelay, context.DeadlineExceeded},
	} {
		var addresses []net.IPAddr
		for _, lastOctet := range test.lastOctets {
			addresses = append(addresses, net.IPAddr{IP: net.IPv4(127, 0, 0, lastOctet)})
		}
		ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
		connection, err := dialAddresses(ctx, dialer, addresses, port)
		cancel()
		if err == nil {
			_ = connection.Close()
		}
		if !errors.Is(err, test.expectedError) {
			t.Errorf("the dial of %v returns %v, expected %v", addresses, err, test.expectedError)
		}
	}
}

func TestAddressFamiliesAlternate(t *testing.T) {
	var addresses []net.IPAddr
	for text := range strings.FieldsSeq("2001:db8::1 2001:db8::2 2001:db8::3 192.0.2.1") {
		addresses = append(addresses, net.IPAddr{IP: net.ParseIP(text)})
	}
	var actual []string
	for _, address := range alternateFamilies(addresses) {
		actual = append(actual, address.String())
	}
	if expected := "2001:db8::1 192.0.2.1 2001:db8::2 2001:db8::3"; strings.Join(actual, " ") != expected {
		t.Errorf("expected %s, actual %s", expected, actual)
	}
}
