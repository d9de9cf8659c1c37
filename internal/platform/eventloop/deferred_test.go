package eventloop

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestDeferredFunctionWaitsForTheNextPassAndKeepsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls []string
		runner := NewRunner()
		go runner.Run(t.Context())
		synctest.Wait()
		runner.PostWithOptions(func() { calls = append(calls, "deferred") }, PostOptions{IsDeferred: true})
		synctest.Wait()
		if len(calls) > 0 {
			t.Fatal("a deferred function started a pass")
		}
		runner.Post(func() { calls = append(calls, "immediate") })
		synctest.Wait()
		if expected := []string{"deferred", "immediate"}; !slices.Equal(calls, expected) {
			t.Errorf("the calls were %v, expected %v", calls, expected)
		}
	})
}
