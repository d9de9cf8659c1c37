package search

import "testing"

func TestRandomSchedulesWithRegionsFindNoNewFailure(t *testing.T) {
	checkSchedules(t, Options{HasRegions: true}, 20)
}
