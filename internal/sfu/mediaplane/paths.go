package mediaplane

// CheckCounts counts ICE checks of clients.
type CheckCounts struct {
	TotalCount int
	// LateCount counts those that were lost or delayed, in either direction.
	LateCount int
}

// MeasurePaths makes an owner or a standby send each client of the room one ICE check, and yields PathsMeasured.
type MeasurePaths struct{ Room RoomKey }

// PathsMeasured has the room's checks that have ended since the previous MeasurePaths, if that was recent.
type PathsMeasured struct {
	Room   RoomKey
	Checks CheckCounts
}

func (MeasurePaths) isCommand() {}
func (PathsMeasured) isEvent()  {}
