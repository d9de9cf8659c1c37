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
	// BootID identifies one start of a Linux kernel. If it is empty, Uptime cannot be compared.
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

// Clocks has a reading for each member's address.
type Clocks map[string]HostClock

// clockOrder counts the comparisons by their result.
type clockOrder struct{ laterCount, earlierCount int }

func (o *clockOrder) addComparison(result int) {
	o.laterCount += max(result, 0)
	o.earlierCount += max(-result, 0)
}

func (o clockOrder) isUnanimouslyLater() bool { return o.laterCount > 0 && o.earlierCount == 0 }

// compareReadings compares each host's clocks only with themselves, so skew between hosts has no effect.
func (c Clocks) compareReadings(others Clocks) (byUptime, byWallTime clockOrder) {
	for address, clock := range c {
		for otherAddress, other := range others {
			isSameBoot := clock.BootID != "" && clock.BootID == other.BootID
			if isSameBoot {
				byUptime.addComparison(cmp.Compare(clock.Uptime, other.Uptime))
			}
			if isSameBoot || address == otherAddress {
				byWallTime.addComparison(clock.WallTime.Compare(other.WallTime))
			}
		}
	}
	return byUptime, byWallTime
}

func (c Clocks) getLatestWallTime() (latest time.Time) {
	for _, clock := range c {
		if clock.WallTime.After(latest) {
			latest = clock.WallTime
		}
	}
	return latest
}

// decodeRequestID returns the low bits of the identity that issued an etcd request, and the wall time at which
// that identity started. The ID holds 40 bits of the time in milliseconds, which identify it from 2004 to 2039.
func decodeRequestID(id uint64) (shortID uint16, startTime time.Time) {
	const periodMillis = 1 << 40
	return uint16(id >> 48), time.UnixMilli(int64(periodMillis + id>>8%periodMillis)).UTC()
}
