package mediaserver

import (
	"log/slog"
	"testing"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

func TestOnlyTheLastProbeReplyWakesTheControlLoop(t *testing.T) {
	const workerCount = 4
	events := make(chan mediaplane.Event, workerCount)
	server, err := Listen(Config{
		UDPAddress: loopback, WorkerCount: workerCount, Logger: slog.New(slog.DiscardHandler), Emit: func(event mediaplane.Event) { events <- event },
	})
	failOnError(t, err)
	for index := range workerCount {
		server.Send(index, mediaplane.Probe{Sequence: 1})
	}
	runUntilCleanup(t, server.Run)
	for index := range workerCount {
		reply := (<-events).(mediaplane.ProbeReply)
		if expected := index < workerCount-1; reply.HasLaterReply != expected {
			t.Errorf("reply %d of %d has HasLaterReply %t, expected %t", index+1, workerCount, reply.HasLaterReply, expected)
		}
	}
}
