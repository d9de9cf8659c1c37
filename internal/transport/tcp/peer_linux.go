package tcp

import "golang.org/x/sys/unix"

// peerClosedEvent is the poll event for the peer's FIN.
const peerClosedEvent = unix.POLLRDHUP
