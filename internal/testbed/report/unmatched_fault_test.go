package report

import "testing"

func TestUnmatchedFaultInvalidatesARunWithAnUnexplainedTakeover(t *testing.T) {
	for takeoverCount, isValid := range map[int]bool{0: true, 1: false} {
		var result Report
		result.Failover.SpuriousTakeovers = takeoverCount
		result.AddUnmatchedFault("40s")
		if err := result.GetError(); (err == nil) != isValid || len(result.SkippedFaults) != 1 {
			t.Errorf("%d spurious takeovers: error %v and skipped faults %q, expected validity %t and one fault", takeoverCount, err, result.SkippedFaults, isValid)
		}
	}
}
