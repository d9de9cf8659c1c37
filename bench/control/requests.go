package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
)

// The members of each surge room that the server API acts on.
const (
	mutedSeat   = 0
	removedSeat = 1
)

// measureRequests mutes one member and removes another in requestCount rooms of the surge. A 202 is a failure.
func measureRequests(ctx context.Context, p *plan, cluster *devcluster.Cluster, phase string, total *results) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	var mutex sync.Mutex
	startTime, firstRoomIndex := time.Now(), requestCount*slices.Index(requestPhases, phase)
	for index := range 2 * requestCount {
		scheduledTime := startTime.Add(phaseDuration * time.Duration(index) / (2 * requestCount))
		if err := sleepUntil(ctx, scheduledTime); err != nil {
			return err
		}
		room := getSurgeRoom(firstRoomIndex + index/2)
		name, values := "mute", []string{room, getIdentity(mutedSeat), "microphone"}
		if index%2 == 1 {
			name, values = "remove", []string{room, getIdentity(removedSeat)}
		}
		client := admin.Client{URL: p.GatewayURLs[index/2%len(p.GatewayURLs)], Token: cluster.AdminToken}
		requests.Go(func() {
			var reply map[string]any
			err := client.Call(ctx, &reply, name, values...)
			latency := time.Since(scheduledTime)
			mutex.Lock()
			defer mutex.Unlock()
			total.addLatency(name+" "+phase, latency)
			second := int(scheduledTime.Sub(p.StartTime).Seconds())
			total.MaxRequestLatencies[second] = max(total.MaxRequestLatencies[second], latency)
			if err != nil {
				total.Failures[name+" "+phase+": "+err.Error()]++
			} else if reply["enforced"] == false {
				total.Failures[name+" "+phase+" was not enforced"]++
			}
		})
	}
	return nil
}
