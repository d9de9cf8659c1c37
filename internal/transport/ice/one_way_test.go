package ice

import (
	"testing"
	"time"
)

func TestOwnerSelectsTCPIfUDPOnlyDeliversRequests(t *testing.T) {
	const requestInterval = 50 * time.Millisecond
	f := newFixture(t, firstGeneration)
	f.agent.StartNominating()
	f.isUnreachable[firstAddress] = true
	for range time.Second / requestInterval {
		f.sendRequest(firstAddress, firstGeneration)
		f.sendRequest(tcpAddress, firstGeneration)
		f.loop.RunFor(requestInterval)
	}
	f.expectPathAfter(0, Path{1, StateNominated, tcpAddress, true})
	f.isUnreachable[firstAddress] = false
	f.expectPathAfter(silenceTimeout, Path{1, StateNominated, firstAddress, true})
}
