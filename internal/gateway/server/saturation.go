package server

import (
	"context"
	"time"
)

const (
	// A gateway is saturated while a compression slot takes over saturationDelay to acquire, which is the time of hundreds of messages.
	saturationDelay         = 100 * time.Millisecond
	saturationCheckInterval = time.Second
	// minSaturatedCount consecutive checks rule out one broadcast, which would restart every absent member's timeout.
	minSaturatedCount = 3
)

// watchSaturation measures the wait for one of slots, and calls report after each measurement, until ctx ends.
func watchSaturation(ctx context.Context, slots chan struct{}, report func(isSaturated bool)) {
	for saturatedCount := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(saturationCheckInterval):
		}
		startTime := time.Now()
		slots <- struct{}{}
		<-slots
		if saturatedCount++; time.Since(startTime) < saturationDelay {
			saturatedCount = 0
		}
		report(saturatedCount >= minSaturatedCount)
	}
}
