package eventloop

import "testing"

func TestVisitInStepsBoundsEachPass(t *testing.T) {
	for _, itemCount := range []int{0, StepSize, StepSize + 1, 3 * StepSize} {
		loop, visitCount, doneCount := New(1), 0, 0
		VisitInSteps(loop, make([]int, itemCount), func(int) { visitCount++ }, func() { doneCount++ })
		for passCount := 1; ; passCount++ {
			expected := min(itemCount, passCount*StepSize)
			if visitCount != expected || (doneCount == 1) != (expected == itemCount) {
				t.Fatalf("%d of %d items were visited and done ran %d times in %d passes, expected %d items",
					visitCount, itemCount, doneCount, passCount, expected)
			}
			if loop.GetDeadline() == Never {
				break
			}
			loop.RunDue(loop.GetDeadline())
		}
	}
}
