package sim

import (
	"fmt"
	"slices"
)

// traffic counts one process's use of the control plane, across its restarts.
type traffic struct {
	envelopes, transactions, watchedKeys int
}

// logTraffic reports what could grow with the cluster, as "median/maximum" over the processes of a role.
func (s *simulation) logTraffic(processes []*process) {
	summarize := func(measure func(*process) float64) string {
		values := make([]float64, len(processes))
		for index, process := range processes {
			values[index] = measure(process)
		}
		slices.Sort(values)
		return fmt.Sprintf("%.1f/%.1f", values[len(values)/2], values[len(values)-1])
	}
	summarizeRate := func(getCount func(traffic) int) string {
		return summarize(func(process *process) float64 { return float64(getCount(process.traffic)) / s.plan.Duration.Seconds() })
	}
	summarizeState := func(getCount func(*instance) int) string {
		return summarize(func(process *process) float64 {
			if process.instance == nil {
				return 0
			}
			return float64(getCount(process.instance))
		})
	}
	s.logger.Info("control traffic", "role", processes[0].role,
		"envelopesPerSecond", summarizeRate(func(t traffic) int { return t.envelopes }),
		"transactionsPerSecond", summarizeRate(func(t traffic) int { return t.transactions }),
		"watchedKeysPerSecond", summarizeRate(func(t traffic) int { return t.watchedKeys }),
		"peers", summarizeState(func(i *instance) int { return len(i.peers) }),
		"participants", summarizeState((*instance).countParticipants))
}

func (i *instance) countParticipants() int {
	if i.node != nil {
		return i.node.GetStatus().ParticipantCount
	}
	return i.gateway.GetStatus().ConnectionCount
}
