package load

import (
	"runtime"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/udp"
)

// generatorLoop is one thread of a generator.
type generatorLoop struct {
	runner *udp.Runner
	crypto secure.Suite
	pool   netem.BufferPool
	lag    lagMonitor
	hosts  []*host

	start           eventloop.Time
	mediaActivity   activity
	audioActivity   activity
	receivedPackets int
	sentPackets     int
	// dialError is the latest failure of a signalling connection.
	dialError error
}

// listPresenters returns the cameras of large rooms that have few. They get loops of their own: an audience
// receives each frame at one instant, which would delay their packets as a queue on their uplinks does.
func listPresenters(rooms []*scenario.Room) (presenters []*scenario.Participant) {
	const minViewersPerCamera = 8
	for _, room := range rooms {
		cameras := slices.DeleteFunc(slices.Clone(room.Members), func(member *scenario.Participant) bool { return !member.HasCamera })
		if room.Size > participantsPerLoop && len(room.Members) >= minViewersPerCamera*len(cameras) {
			presenters = append(presenters, cameras...)
		}
	}
	return presenters
}

func chooseLoopCount(rooms []*scenario.Room) int {
	weight := 0
	for _, room := range rooms {
		if room.IsSignallingOnly {
			weight += room.Size
		} else {
			weight += room.Size * mediaWeight
		}
	}
	return min(weight/(participantsPerLoop*mediaWeight)+1, max(1, runtime.GOMAXPROCS(0)*3/4))
}

// runOnHosts calls action for each host, on its loop, and waits. A loop stops at its first error.
func (g *generator) runOnHosts(action func(*host) error) error {
	return g.runOnLoops(func(loop *generatorLoop) error {
		for _, host := range loop.hosts {
			if err := action(host); err != nil {
				return err
			}
		}
		return nil
	})
}

func (g *generator) runOnLoops(action func(*generatorLoop) error) error {
	results := make(chan error, len(g.loops))
	for _, loop := range g.loops {
		loop.runner.Post(func() { results <- action(loop) })
	}
	var firstError error
	for range g.loops {
		if err := <-results; firstError == nil {
			firstError = err
		}
	}
	return firstError
}

// visitLoops calls visit on one loop after the other, so that it may share variables.
func (g *generator) visitLoops(visit func(*generatorLoop)) {
	done := make(chan struct{})
	for _, loop := range g.loops {
		loop.runner.Post(func() {
			visit(loop)
			done <- struct{}{}
		})
		<-done
	}
}
