package controltest

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/sim/servers"
)

// limitedPassInterval spreads the cost of the sessions' media evenly, on a machine whose CPU is limited.
const limitedPassInterval = 5 * time.Millisecond

// workerLoop runs the commands and the steps of one modelled worker, when its thread has time for them.
type workerLoop struct {
	workers   *Workers
	index     int
	thread    *servers.WorkerThread
	commands  []mediaplane.Command
	passTimer *eventloop.Timer
	checkTime eventloop.Time
}

func newWorkerLoop(w *Workers, index int) *workerLoop {
	l := &workerLoop{workers: w, index: index, thread: w.instance.AddWorkerThread(1)}
	l.checkTime = w.cluster.Loop.Now().Add(w.cluster.DrawDuration(0, mediaRoundTrip))
	l.passTimer = w.cluster.Loop.RunAfter(0, l.runPass)
	return l
}

func (l *workerLoop) addCommand(command mediaplane.Command) {
	if !l.workers.IsHung {
		l.commands = append(l.commands, command)
		l.passTimer.SetNoLaterThan(l.workers.cluster.Loop.Now())
	}
}

func (l *workerLoop) runPass() {
	w, now := l.workers, l.workers.cluster.Loop.Now()
	switch {
	case !w.instance.IsAlive():
		return
	case !w.instance.IsRunning() || w.IsHung:
		l.passTimer.SetAfter(mediaRoundTrip)
		return
	case now < l.thread.FreeTime:
		l.passTimer.SetAt(min(l.thread.FreeTime, now.Add(limitedPassInterval)))
		return
	}
	l.thread.StartPass(now, 0)
	commands := l.commands
	l.commands = nil
	for _, command := range commands {
		w.handleCommand(l.index, command)
	}
	if now >= l.checkTime {
		l.checkTime = now.Add(mediaRoundTrip)
		w.runChecks(l.index)
	}
	l.passTimer.SetNoLaterThan(l.checkTime)
	if l.thread.IsLimited() {
		l.passTimer.SetNoLaterThan(now.Add(limitedPassInterval))
	}
}
