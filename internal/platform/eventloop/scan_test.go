package eventloop

import (
	"slices"
	"testing"
)

func TestScannerBoundsEachPassAndFinishesBeforeTheNextScan(t *testing.T) {
	const itemCount = 2*ScanStepSize + 1
	var scanner Scanner[int]
	var doneCounts []int
	loop, visitCount := New(1), 0
	startScan := func(count int) {
		scanner.StartScan(loop, make([]int, count), func(int) { visitCount++ }, func() { doneCounts = append(doneCounts, visitCount) })
	}
	expectCounts := func(expectedVisitCount int, expectedDoneCounts ...int) {
		t.Helper()
		if visitCount != expectedVisitCount || !slices.Equal(doneCounts, expectedDoneCounts) {
			t.Fatalf("visitCount %d and doneCounts %v, expected %d and %v", visitCount, doneCounts, expectedVisitCount, expectedDoneCounts)
		}
	}
	startScan(itemCount)
	expectCounts(ScanStepSize)
	loop.RunFor(StepDelay)
	expectCounts(2 * ScanStepSize)
	loop.RunFor(StepDelay)
	expectCounts(itemCount, itemCount)

	visitCount, doneCounts = 0, nil
	startScan(itemCount)
	startScan(ScanStepSize)
	expectCounts(itemCount+ScanStepSize, itemCount, itemCount+ScanStepSize)
	if deadline := loop.GetDeadline(); deadline != Never {
		t.Errorf("an idle Scanner has the deadline %d, expected none", deadline)
	}
}
