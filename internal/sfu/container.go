package sfu

import (
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"go.uber.org/automaxprocs/maxprocs"

	"github.com/curvato/steadycall/internal/role"
)

// applyContainerLimits fits the default worker count and the collector to the process's cgroup.
func applyContainerLimits(process *role.Process) {
	// The runtime collects at its memory limit even during gctuner.Pause.
	if _, err := memlimit.Set(); err != nil {
		process.Logger.Debug("no memory limit of a container applies", "error", err)
	}
	settings := &process.Config.SFU
	if settings.Workers > 0 {
		return
	}
	// The runtime rounds a CPU limit up, and to at least 2, whereas admission counts each worker as a whole core.
	restoreThreadCount, err := maxprocs.Set()
	if err != nil {
		process.Logger.Warn("cannot read the container's CPU limit; set sfu.workers if there is one", "error", err)
	}
	quotaCoreCount := runtime.GOMAXPROCS(0)
	restoreThreadCount()
	settings.Workers = min(quotaCoreCount, runtime.GOMAXPROCS(0))
}
