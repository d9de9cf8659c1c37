package profile

// MaxFallbackSlots is the most fallback slots of a session.
const MaxFallbackSlots = 16

// Layout determines the m-lines of a session from FirstVideoSlotIndex on.
type Layout struct {
	// VideoSlots does not count the fallback slots.
	VideoSlots int
	// IsExtended is set from protocol version 2. It adds, after the video slots,
	// the fallback slots, the fallback camera uplink and the beacon.
	IsExtended bool
}

// CountFallbackSlots returns the number of fallback slots. They are numbered as
// video slots from VideoSlots on, and have the SSRCs of those numbers.
func (l Layout) CountFallbackSlots() int {
	if !l.IsExtended {
		return 0
	}
	return min(l.VideoSlots, MaxFallbackSlots)
}

// GetFallbackCameraIndex returns the m-line index of an extended layout's fallback camera uplink.
func (l Layout) GetFallbackCameraIndex() int {
	return FirstVideoSlotIndex + l.VideoSlots + l.CountFallbackSlots()
}

// GetBeaconIndex returns the m-line index of an extended layout's beacon.
func (l Layout) GetBeaconIndex() int { return l.GetFallbackCameraIndex() + 1 }

// CountSections returns the number of m-lines.
func (l Layout) CountSections() int {
	if !l.IsExtended {
		return FirstVideoSlotIndex + l.VideoSlots
	}
	return l.GetBeaconIndex() + 1
}
