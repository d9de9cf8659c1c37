package ice

import (
	"testing"
	"time"
)

// A client in its handshake sends no media, and its next check may be seconds away.
func TestOwnerFollowsAddressChangeThatDirectlyFollowsTraffic(t *testing.T) {
	f := newConnectedOwner(t)
	f.sendRequest(firstAddress, firstGeneration)
	f.isUnreachable[firstAddress] = true
	f.sendRequest(secondAddress, firstGeneration)
	f.expectPathAfter(moveTimeout+failureTimeout+retryInterval, Path{1, StateNominated, secondAddress, true})
}

func TestNominationIsIgnoredOnlyWhileNoMediaFollowsIt(t *testing.T) {
	for name, test := range map[string]struct {
		// handleNomination runs once the client has acknowledged the nomination of tcpAddress.
		handleNomination func(f *fixture)
		expected         bool
	}{
		"no media":                {func(*fixture) {}, true},
		"media on the new pair":   {func(f *fixture) { f.agent.HandleMedia(tcpAddress) }, false},
		"media on the old pair":   {func(f *fixture) { f.agent.HandleMedia(firstAddress) }, false},
		"old pair answers checks": {func(f *fixture) { f.isUnreachable[firstAddress] = false }, false},
		"outage of both pairs":    {func(f *fixture) { f.isUnreachable[tcpAddress] = true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConnectedOwner(t)
			f.sendRequest(tcpAddress, firstGeneration)
			f.agent.HandleMedia(firstAddress)
			f.isUnreachable[firstAddress] = true
			f.expectPathAfter(keepaliveInterval+failureTimeout+retryInterval, Path{1, StateNominated, tcpAddress, true})
			if f.agent.IsNominationIgnored() {
				t.Fatal("IsNominationIgnored directly after the acknowledgement: expected false, actual true")
			}
			test.handleNomination(f)
			f.loop.RunFor(keepaliveInterval + 100*time.Millisecond)
			if actual := f.agent.IsNominationIgnored(); actual != test.expected {
				t.Errorf("IsNominationIgnored: expected %t, actual %t", test.expected, actual)
			}
		})
	}
}
