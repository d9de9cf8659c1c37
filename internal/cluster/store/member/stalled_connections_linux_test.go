package member

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/sys/unix"
)

func acceptConnection(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return server
}

func TestOnlyAStalledConnectionIsAborted(t *testing.T) {
	checkStalledConnectionAbort(t, "127.0.0.1:0", func(port int) { abortStalledConnections(port, 200*time.Millisecond) })
}

// The other member does not answer, so the removal never succeeds.
func TestAdmissionAbortsStalledConnectionsBeforeTheRemoval(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	member.tlsFiles = member.config.Identity.Files
	ownURL, otherURL := getRaftURL(member.config.Address), getRaftURL(reserveAddress(t))
	initialCluster := fmt.Sprintf("%s=%s,other=%s", member.config.Address, &ownURL, &otherURL)
	running, err := member.startLearner(admission{MemberID: 7, ClusterID: 9, InitialCluster: initialCluster}, nil)
	requireNoError(t, err)
	defer running.close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// A second loopback address gives the test connections of its own on the Raft port.
	checkStalledConnectionAbort(t, "127.0.0.2:"+ownURL.Port(), func(int) {
		_ = running.admitLearner(ctx, &membership.Member{ID: 8}, peerState{})
	})
}

func TestBothEndsOfARaftConnectionGetATimeout(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	member.tlsFiles = member.config.Identity.Files
	ownURL, otherURL := getRaftURL(member.config.Address), getRaftURL(reserveAddress(t))
	initialCluster := fmt.Sprintf("%s=%s,other=%s", member.config.Address, &ownURL, &otherURL)
	running, err := member.startLearner(admission{MemberID: 7, ClusterID: 9, InitialCluster: initialCluster}, nil)
	requireNoError(t, err)
	defer running.close()
	listener, err := net.Listen("tcp", "127.0.0.2:"+ownURL.Port())
	requireNoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer dialled.Close()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	for _, connection := range []net.Conn{dialled, accepted} {
		raw, err := connection.(*net.TCPConn).SyscallConn()
		requireNoError(t, err)
		var timeoutMillis, intervalSeconds int
		for deadline := time.Now().Add(time.Minute); timeoutMillis < 5000 || intervalSeconds != 1; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s has a timeout of %d ms and probes every %d s, expected at least 5000 and 1", connection.LocalAddr(), timeoutMillis, intervalSeconds)
			}
			requireNoError(t, raw.Control(func(descriptor uintptr) {
				timeoutMillis, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
				intervalSeconds, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL)
			}))
		}
	}
}

// checkStalledConnectionAbort calls abortConnections until a stalled connection on address fails, and checks that an idle one remains.
func checkStalledConnectionAbort(t *testing.T, address string, abortConnections func(port int)) {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	idle, stalled, writeErrors := acceptConnection(t, listener), acceptConnection(t, listener), make(chan error, 1)
	go func() {
		var writeErr error
		for chunk := make([]byte, 1<<20); writeErr == nil; {
			_, writeErr = stalled.Write(chunk)
		}
		writeErrors <- writeErr
	}()
	for deadline := time.Now().Add(time.Minute); len(writeErrors) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the write to a peer that does not read still blocks, expected an error")
		}
		abortConnections(listener.Addr().(*net.TCPAddr).Port)
	}
	if _, err := idle.Write([]byte("x")); err != nil {
		t.Fatalf("the write to the idle connection has failed with %v, expected no error", err)
	}
}
