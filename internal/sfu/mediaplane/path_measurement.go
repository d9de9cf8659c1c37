package mediaplane

import "time"

// A measurement sends PathProbeCount checks, PathProbeInterval apart, which is about 25 kbps.
// A response counts until PathMeasurementDuration, so that a queue is not taken for loss.
const (
	PathProbeCount          = 30
	PathProbeInterval       = 40 * time.Millisecond
	PathMeasurementDuration = PathProbeCount*PathProbeInterval + 700*time.Millisecond
)

// MeasurePath makes an owner or a standby measure the loss to a client and back. It yields PathMeasured.
type MeasurePath struct{ Key SessionKey }

// PathMeasured answers MeasurePath.
type PathMeasured struct {
	Key SessionKey
	// LostCount counts the probes that were sent and not answered. It is PathProbeCount if the client has not reached this node.
	LostCount int
}

func (MeasurePath) isCommand() {}
func (PathMeasured) isEvent()  {}
