package member

import (
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// abortStalledConnections shuts down this process's connections on the local port that retransmit,
// and have had no acknowledgement for timeout. etcd exposes neither its streams nor a hook for their sockets.
func abortStalledConnections(port int, timeout time.Duration) {
	for _, descriptor := range listDescriptors() {
		// Closing a duplicate of a regular file would release the process's locks on it.
		if !isStalledConnection(descriptor, port, timeout) {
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

// setConnectionTimeouts makes the kernel end this process's connections from or to one of ports once the peer has
// acknowledged nothing for timeout. TCP's backoff would otherwise outlast a partition by as long again.
func setConnectionTimeouts(ports []int, timeout time.Duration) {
	for _, descriptor := range listDescriptors() {
		if slices.Contains(ports, getPort(unix.Getsockname(descriptor))) || slices.Contains(ports, getPort(unix.Getpeername(descriptor))) {
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
			// A stream's reader sends nothing, so it needs probes.
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 2)
			_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1)
		}
	}
}

func listDescriptors() (descriptors []int) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		if descriptor, err := strconv.Atoi(entry.Name()); err == nil {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

// getPort returns 0 for the address of anything but an IP socket.
func getPort(address unix.Sockaddr, _ error) int {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port
	case *unix.SockaddrInet6:
		return address.Port
	default:
		return 0
	}
}

func isStalledConnection(descriptor, port int, timeout time.Duration) bool {
	if getPort(unix.Getsockname(descriptor)) != port {
		return false
	}
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	// Backoff counts the timeouts of retransmissions and of window probes.
	return err == nil && (info.Retransmits > 0 || info.Backoff > 0) && time.Duration(info.Last_ack_recv)*time.Millisecond >= timeout
}
