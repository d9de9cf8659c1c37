//go:build !linux

package member

import "time"

// abortStalledConnections needs Linux's TCP_INFO. Elsewhere the connections end by etcd's write timeout.
func abortStalledConnections(int, time.Duration) {}
