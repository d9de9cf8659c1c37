//go:build !linux

package member

import "time"

// abortStalledConnections needs Linux's TCP_INFO. Elsewhere the connections end by etcd's write timeout.
func abortStalledConnections(int, time.Duration) {}

// setConnectionTimeouts needs Linux's TCP_USER_TIMEOUT.
func setConnectionTimeouts([]int, time.Duration) {}
