package member

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// abortStalledConnections shuts down this process's connections on the local port that retransmit,
// and have had no acknowledgement for timeout. etcd exposes neither its streams nor a hook for their sockets.
func abortStalledConnections(port int, timeout time.Duration) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		// Closing a duplicate of a regular file would release the process's locks on it.
		descriptor, err := strconv.Atoi(entry.Name())
		if err != nil || !isStalledConnection(descriptor, port, timeout) {
			continue
		}
		// Another goroutine may close descriptor, and reuse its number.
		if duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			if isStalledConnection(duplicate, port, timeout) {
				_ = unix.Shutdown(duplicate, unix.SHUT_RDWR)
			}
			_ = unix.Close(duplicate)
		}
	}
}

func isStalledConnection(descriptor, port int, timeout time.Duration) bool {
	localPort := 0
	address, _ := unix.Getsockname(descriptor)
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		localPort = address.Port
	case *unix.SockaddrInet6:
		localPort = address.Port
	}
	if localPort != port {
		return false
	}
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Backoff counts the timeouts of retransmissions and of window probes.
	return err == nil && (info.Retransmits > 0 || info.Backoff > 0) && time.Duration(info.Last_ack_recv)*time.Millisecond >= timeout
}
