package liveness

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// formatMemory is how long an older program counts after its last message. It outlasts a reboot of its host.
const formatMemory = 10 * time.Minute

// outdatedProcess is one that does not read schema.LatestFormat.
type outdatedProcess struct {
	format      int
	receiveTime eventloop.Time
}

// RecordFormat takes the latest format of stored values that the process at address reads.
func (m *Monitor) RecordFormat(address string, format int) {
	if format >= schema.LatestFormat {
		delete(m.outdatedProcesses, address)
		return
	}
	m.outdatedProcesses[address] = outdatedProcess{max(format, schema.BaseFormat), m.loop.Now()}
}

// GetFormat returns the latest format that the process at address reads, or schema.LatestFormat if that is unknown.
func (m *Monitor) GetFormat(address string) int {
	if process, isOutdated := m.outdatedProcesses[address]; isOutdated {
		return process.format
	}
	return schema.LatestFormat
}

// GetCommonFormat returns the latest format that every recently heard process reads. One that is away may return with the same program.
func (m *Monitor) GetCommonFormat() int {
	format := schema.LatestFormat
	// The order of this iteration has no effect on any output.
	for address, process := range m.outdatedProcesses {
		if m.loop.Now().Sub(process.receiveTime) > formatMemory {
			delete(m.outdatedProcesses, address)
		} else {
			format = min(format, process.format)
		}
	}
	return format
}
