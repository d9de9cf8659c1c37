package recovery

import (
	"cmp"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// HostClock is a reading of one host's clocks.
type HostClock struct {
	// BootID identifies one start of a Linux kernel. Elsewhere it is empty.
	BootID   string
	Uptime   time.Duration
	WallTime time.Time
}

// ReadHostClock reads the clocks of this host.
func ReadHostClock() HostClock {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // It fails only for an unknown clock.
	return HostClock{strings.TrimSpace(string(bootID)), time.Duration(uptime.Nano()), time.Now().UTC()}
}

// compare orders two readings of one host. Only across a reboot does it depend on the wall clock.
func (c HostClock) compare(other HostClock) int {
	if c.BootID != "" && c.BootID == other.BootID {
		return cmp.Compare(c.Uptime, other.Uptime)
	}
	return c.WallTime.Compare(other.WallTime)
}
