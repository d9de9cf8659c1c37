package ice

import (
	"cmp"
	"slices"
)

// StartProbing resets the count of probe responses. Responses to earlier probes are ignored from then on.
func (a *Agent) StartProbing() {
	a.probeID, a.probeResponseCount = NewTransactionID(a.config.Random), 0
}

// SendProbe sends one check that measures loss: it is not retransmitted, and its response changes no state.
// It sends nothing, and returns false, unless the pair in use has answered a check.
func (a *Agent) SendProbe() (hasPath bool) {
	p := cmp.Or(a.selected, a.preferred)
	if hasPath = p != nil && p.isValid; hasPath {
		a.sendCheck(&pair{endpoint: p.endpoint, generation: p.generation, check: check{id: a.probeID}})
	}
	return hasPath
}

// GetProbeResponseCount returns the number of responses since StartProbing.
func (a *Agent) GetProbeResponseCount() int { return a.probeResponseCount }

func (a *Agent) handleProbeResponse(source Endpoint) (isAuthentic bool) {
	isAuthentic = slices.ContainsFunc(a.pairs, func(p *pair) bool {
		return p.endpoint == source && p.isValid && a.config.Codec.Verify(p.generation.RemotePassword)
	})
	if isAuthentic {
		a.probeResponseCount++
	}
	return isAuthentic
}
