package ice

import (
	"testing"
)

// A client in its handshake sends no media, and its next check may be seconds away.
func TestOwnerFollowsAddressChangeThatDirectlyFollowsTraffic(t *testing.T) {
	f := newConnectedOwner(t)
	f.sendRequest(firstAddress, firstGeneration)
	f.isUnreachable[firstAddress] = true
	f.sendRequest(secondAddress, firstGeneration)
	f.expectPathAfter(moveTimeout+failureTimeout+retryInterval, Path{1, StateNominated, secondAddress, true})
}
