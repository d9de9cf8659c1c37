package prefetch

import "testing"

func TestAnyArgumentIsSafeAndNothingEscapes(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var ring [8]int64
		var absent *[100]int64
		Object(absent)
		Prefix(absent, 64)
		Around(absent, 8, 64)
		Target(absent)
		Target(nil)
		Target(1)
		Slice(ring[:0])
		Spare(ring[:], 4)
		Spare(ring[:6], 4)
		Fields(&ring[0], &ring[7])
		for sequence := range int64(20) {
			for count := range int64(100) {
				Ring(ring[:], sequence-10, count-10)
			}
		}
	})
	if allocationCount != 0 {
		t.Errorf("expected no allocation, actual %v", allocationCount)
	}
}
