package servers

import (
	"fmt"
	"slices"
	"time"
)

// Traffic counts one process's use of the control plane, across its restarts.
type Traffic struct {
	// SentCount counts the envelopes that the process has sent.
	SentCount int
	// ConnectionCount counts the connections to other processes that it has dialled or accepted.
	ConnectionCount int

	transactionCount, watchedKeyCount int
}

// LogTraffic reports what could grow with the cluster, as "median/maximum" over the processes of one role.
func (c *Cluster) LogTraffic(processes []*Process, duration time.Duration) {
	summarize := func(divisor float64, getCount func(*Process) int) string {
		values := make([]float64, len(processes))
		for index, p := range processes {
			values[index] = float64(getCount(p)) / divisor
		}
		slices.Sort(values)
		return fmt.Sprintf("%.1f/%.1f", values[len(values)/2], values[len(values)-1])
	}
	seconds := duration.Seconds()
	c.Logger.Info("control traffic", "role", processes[0].role,
		"envelopesPerSecond", summarize(seconds, func(p *Process) int { return p.SentCount }),
		"transactionsPerSecond", summarize(seconds, func(p *Process) int { return p.transactionCount }),
		"watchedKeysPerSecond", summarize(seconds, func(p *Process) int { return p.watchedKeyCount }),
		"peers", summarize(1, (*Process).countPeers), "participants", summarize(1, (*Process).countParticipants))
}

func (p *Process) countPeers() int {
	if p.Instance == nil {
		return 0
	}
	return len(p.Instance.peers)
}

func (p *Process) countParticipants() int {
	switch {
	case p.Instance == nil:
		return 0
	case p.Node != nil:
		return p.Node.GetStatus().ParticipantCount
	default:
		return p.Gateway.GetStatus().ConnectionCount
	}
}
