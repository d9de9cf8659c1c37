package devcluster

import (
	"time"

	"golang.org/x/sys/unix"
)

// cpuLimitInterval is the period in which a limited process may use its CPU time in one burst.
const cpuLimitInterval = 5 * time.Millisecond

// limitCPU stops the child whenever it has used more than coreCount cores, until it exits. It needs Linux.
func (c *child) limitCPU(coreCount float64) {
	// This is the clock of clock_getcpuclockid(3).
	clockID := int32(^c.process.Pid<<3 | 2)
	var allowedTime time.Duration
	var usedTime unix.Timespec
	for previousTime := time.Now(); !c.hasExited() && unix.ClockGettime(clockID, &usedTime) == nil; {
		now := time.Now()
		quota := time.Duration(coreCount * float64(now.Sub(previousTime)))
		allowedTime, previousTime = min(allowedTime, time.Duration(usedTime.Nano()))+quota, now
		c.setStopCause(stopCauseCPULimit, time.Duration(usedTime.Nano()) > allowedTime)
		time.Sleep(cpuLimitInterval)
	}
}
