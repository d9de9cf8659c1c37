package wire

import "time"

// RegionRoundTrip is the round trip that a node has measured to another region.
type RegionRoundTrip struct {
	Region    string
	RoundTrip time.Duration
}
