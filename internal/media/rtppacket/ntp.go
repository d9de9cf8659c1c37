package rtppacket

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// NTPTime is seconds since 1900 in 32.32 fixed point.
type NTPTime uint64

const (
	unixEpochNTPSeconds = 2208988800
	nanosPerSecond      = uint64(time.Second)
)

// ConvertToNTP converts an instant to NTP format.
func ConvertToNTP(instant eventloop.Time) NTPTime {
	seconds, nanos := uint64(instant)/nanosPerSecond, uint64(instant)%nanosPerSecond
	return NTPTime((seconds+unixEpochNTPSeconds)<<32 | nanos<<32/nanosPerSecond)
}

// ToTime inverts ConvertToNTP for instants from 1970 to 2106.
func (n NTPTime) ToTime() eventloop.Time {
	seconds := uint64(uint32(n>>32) - unixEpochNTPSeconds)
	return eventloop.Time(seconds*nanosPerSecond + (uint64(uint32(n))*nanosPerSecond+1<<31)>>32)
}

// ToCompact returns the middle 32 bits, the format of ReportBlock.LastSenderReport.
func (n NTPTime) ToCompact() uint32 { return uint32(n >> 16) }

// ConvertToTicks returns duration in units of 1/clockRate seconds, rounded toward zero.
func ConvertToTicks(duration time.Duration, clockRate int64) int64 {
	return int64(duration/time.Second)*clockRate + int64(duration%time.Second)*clockRate/int64(time.Second)
}

// ConvertToDuration returns the duration of tickCount units of 1/clockRate seconds.
func ConvertToDuration(tickCount, clockRate int64) time.Duration {
	return time.Duration(tickCount/clockRate)*time.Second +
		time.Duration(tickCount%clockRate)*time.Second/time.Duration(clockRate)
}
