package gateway

import (
	"math"
	"slices"
	"testing"
)

func TestBudgetIsDividedByDemand(t *testing.T) {
	for name, test := range map[string]struct{ demands, expected []float64 }{
		"idle":            {[]float64{0, 0, 0, 0}, []float64{0.25, 0.25, 0.25, 0.25}},
		"one busy node":   {[]float64{0, 5, 0, 0.1}, []float64{0.25, 0.9, 0.25, 0.45}},
		"two busy nodes":  {[]float64{3, 5, 0.1, 0.1}, []float64{0.4, 0.4, 0.4, 0.4}},
		"ample remainder": {[]float64{0.3, 0, 0, 0}, []float64{0.85, 0.25, 0.25, 0.25}},
	} {
		actual := divideBudget(test.demands, 1)
		if !slices.EqualFunc(actual, test.expected, func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }) {
			t.Errorf("%s: the limits are %v, expected %v", name, actual, test.expected)
		}
	}
}
