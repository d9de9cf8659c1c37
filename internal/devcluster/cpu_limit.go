package devcluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// cpuLimitInterval is the period in which a limited process may use its CPU time in one burst.
const cpuLimitInterval = 5 * time.Millisecond

// stopCause is a set of reasons for which a child is stopped.
type stopCause uint8

const (
	stopCausePause stopCause = 1 << iota
	stopCauseCPULimit
)

// setStopCause stops the child while it has any cause. A nil child has not started.
func (c *child) setStopCause(cause stopCause, isSet bool) {
	if c == nil {
		return
	}
	c.stopMutex.Lock()
	defer c.stopMutex.Unlock()
	wasStopped := c.stopCauses != 0
	c.stopCauses &^= cause
	// A signal fails only if the child has ended.
	if isSet {
		c.stopCauses |= cause
		_ = c.process.Signal(syscall.SIGSTOP)
	} else if wasStopped && c.stopCauses == 0 {
		_ = c.process.Signal(syscall.SIGCONT)
	}
}

// limitCPU stops the child whenever it has used more than coreCount cores, until it exits.
// It needs Linux, but unlike a cgroup no privilege.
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
