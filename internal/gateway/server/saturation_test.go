package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALastingWaitForCompressionIsSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots, reports := make(chan struct{}, 1), make(chan bool)
		go watchSaturation(t.Context(), slots, func(isSaturated bool) { reports <- isSaturated })
		for index, check := range []struct {
			waitTime time.Duration
			expected bool
		}{{time.Second, false}, {0, false}, {time.Second, false}, {time.Second, false}, {time.Second, true}, {time.Second, true}, {saturationDelay / 2, false}} {
			slots <- struct{}{}
			time.Sleep(saturationCheckInterval + check.waitTime)
			<-slots
			if actual := <-reports; actual != check.expected {
				t.Errorf("check %d has isSaturated %t, expected %t", index, actual, check.expected)
			}
		}
	})
}
