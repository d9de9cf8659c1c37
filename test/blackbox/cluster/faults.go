package cluster

import (
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// faults may leave processes stopped: InjectFault starts them. Each ends well within the 30 s after which members
// time out, and the 60 s after which data messages expire.
var faults = map[string]func(*injection){
	"kill-owner":      func(i *injection) { i.restartProcesses(i.owner) },
	"kill-standby":    func(i *injection) { i.restartProcesses(i.standby) },
	"kill-two":        func(i *injection) { i.restartProcesses(i.owner, i.standby) },
	"kill-nodes":      func(i *injection) { i.restartProcesses(i.Nodes...) },
	"kill-gateway":    func(i *injection) { i.restartProcesses(i.drawProcess(i.Gateways)) },
	"kill-gateways":   func(i *injection) { i.restartProcesses(i.Gateways...) },
	"kill-leader":     func(i *injection) { i.restartProcesses(i.findLeader()) },
	"kill-stores":     func(i *injection) { i.restartProcesses(i.Stores...) },
	"kill-zone":       func(i *injection) { i.restartProcesses(i.listZone(i.owner.zone)...) },
	"kill-all":        func(i *injection) { i.restartProcesses(i.listProcesses()...) },
	"drain-owner":     func(i *injection) { i.drainProcesses(i.owner) },
	"drain-two":       func(i *injection) { i.drainProcesses(i.owner, i.standby) },
	"pause-owner":     func(i *injection) { i.pauseProcesses(i.owner) },
	"pause-standby":   func(i *injection) { i.pauseProcesses(i.standby) },
	"pause-two":       func(i *injection) { i.pauseProcesses(i.owner, i.standby) },
	"pause-gateway":   func(i *injection) { i.pauseProcesses(i.drawProcess(i.Gateways)) },
	"pause-leader":    func(i *injection) { i.pauseProcesses(i.findLeader()) },
	"pause-zone":      func(i *injection) { i.pauseProcesses(i.listZone(i.owner.zone)...) },
	"isolate-owner":   func(i *injection) { i.isolateProcesses(i.owner) },
	"isolate-standby": func(i *injection) { i.isolateProcesses(i.standby) },
	"isolate-gateway": func(i *injection) { i.isolateProcesses(i.drawProcess(i.Gateways)) },
	"isolate-leader":  func(i *injection) { i.isolateProcesses(i.findLeader()) },

	"isolate-owner-zone":       func(i *injection) { i.isolateProcesses(i.listZone(i.owner.zone)...) },
	"isolate-standby-zone":     func(i *injection) { i.isolateProcesses(i.listZone(i.standby.zone)...) },
	"partition-owner-store":    func(i *injection) { i.partitionProcesses([]*Process{i.owner}, i.Stores) },
	"partition-owner-nodes":    func(i *injection) { i.partitionProcesses([]*Process{i.owner}, i.Nodes) },
	"partition-owner-gateways": func(i *injection) { i.partitionProcesses([]*Process{i.owner}, i.Gateways) },

	"isolate-holders": func(i *injection) {
		i.isolateDuring(func() { time.Sleep(10 * time.Second) }, i.owner, i.standby, i.drawProcess(i.Gateways))
	},
	"reset-zone": func(i *injection) {
		zone := i.listZone(i.drawProcess([]*Process{i.owner, i.standby}).zone)
		i.partitionDuring(func() { time.Sleep(8 * time.Second) }, "reject with tcp reset",
			zone, excludeProcesses(i.listProcesses(), zone...))
	},
	"wipe-leader": func(i *injection) {
		leader := i.findLeader()
		i.killProcesses(leader)
		i.wipeDisks(leader)
	},
	"roll-back-majority": func(i *injection) {
		stores := excludeProcesses(i.Stores, i.findLeader())
		i.saveDisks(stores...)
		i.killProcesses(stores...)
		i.rollBackDisks(stores...)
	},
	"fail-over-twice-without-store": func(i *injection) {
		for _, processes := range [][]*Process{i.Stores, {i.owner}, {i.standby}} {
			i.killProcesses(processes...)
			time.Sleep(2 * time.Second)
		}
	},
	"overlap": func(i *injection) { i.overlapFaults(slices.Concat(i.listProcesses(), i.Nodes), i.restartProcesses) },

	"wipe-store": func(i *injection) { i.destroyData(record.LossOfStore, i.Stores) },
	"roll-back-store": func(i *injection) {
		i.saveDisks(i.Stores...)
		i.destroyData(record.LossOfStore, i.Stores)
		i.rollBackDisks(i.Stores...)
	},
	"roll-back-store-without-witness": func(i *injection) {
		i.saveDisks(i.Stores...)
		others := slices.Concat(i.Stores, i.Gateways)
		i.destroyData(record.LossOfStore, others)
		i.rollBackDisks(i.Stores...)
		i.partitionDuring(func() {
			i.startProcesses(others...)
			time.Sleep(8 * time.Second)
		}, "drop", i.Nodes, others)
	},
	"wipe-store-kill-owner": func(i *injection) {
		i.destroyData(record.LossOfStore, i.Stores)
		i.killProcesses(i.owner, i.drawProcess(i.Gateways))
	},
	"wipe-store-drain-owner": func(i *injection) {
		i.destroyData(record.LossOfStore, i.Stores)
		i.startProcesses(i.Stores...)
		i.drainProcesses(i.owner)
	},
	"wipe-store-pause-owner":   func(i *injection) { i.pauseDuring(i.wipeStoreLater, i.owner) },
	"wipe-store-isolate-owner": func(i *injection) { i.isolateDuring(i.wipeStoreLater, i.owner) },
	"wipe-store-twice": func(i *injection) {
		i.destroyData(record.LossOfStore, i.Stores)
		i.startProcesses(i.Stores...)
		time.Sleep(i.drawDuration(800*time.Millisecond, 3*time.Second))
		i.destroyData(record.LossOfStore, i.Stores)
	},
	"wipe-store-overlap": func(i *injection) {
		var group sync.WaitGroup
		// A kill could destroy the last copy of a room.
		group.Go(func() { i.overlapFaults(slices.Concat(i.Gateways, i.Nodes), i.isolateProcesses) })
		i.wipeStoreLater()
		group.Wait()
	},
	"restore-backup":  restoreBackup,
	"wipe-everything": wipeEverything,
}

// ListFaultNames returns the names that InjectFault accepts, in alphabetical order.
func ListFaultNames() []string { return slices.Sorted(maps.Keys(faults)) }

// overlapFaults keeps three of targets at a time paused, cut off from a random set of processes, or under otherFault.
func (i *injection) overlapFaults(targets []*Process, otherFault func(...*Process)) {
	var busyProcesses sync.Map
	var group sync.WaitGroup
	deadline := time.Now().Add(8 * time.Second)
	for range 3 {
		group.Go(func() {
			for time.Now().Before(deadline) {
				process := i.drawProcess(targets)
				if _, isBusy := busyProcesses.LoadOrStore(process, true); isBusy {
					continue
				}
				switch int(3 * i.drawFraction()) {
				case 0:
					otherFault(process)
				case 1:
					i.pauseProcesses(process)
				default:
					peers := slices.DeleteFunc(i.listProcesses(), func(peer *Process) bool {
						return peer != process && i.drawFraction() < 1.0/3
					})
					i.partitionProcesses([]*Process{process}, peers)
				}
				busyProcesses.Delete(process)
			}
		})
	}
	group.Wait()
}

// wipeStoreLater first lets a new owner change the rosters, so that the earlier owner's copies are outdated.
func (i *injection) wipeStoreLater() {
	time.Sleep(3 * time.Second)
	i.destroyData(record.LossOfStore, i.Stores)
	i.startProcesses(i.Stores...)
	time.Sleep(i.drawDuration(time.Second, 6*time.Second))
}

func restoreBackup(i *injection) {
	arguments := append(i.listStoreFlags(), i.getPath("backup.json"))
	runCommand("rm", "-f", i.getPath("backup.json"))
	runCommand(i.options.Executable, append([]string{"backup"}, arguments...)...)
	time.Sleep(2 * time.Second)
	i.destroyData(record.LossSinceBackup, i.listProcesses())
	i.startProcesses(i.Stores...)
	if err := i.waitUntilProcessesAreReady(i.Stores...); err != nil {
		panic(err)
	}
	runCommand(i.options.Executable, append([]string{"restore"}, arguments...)...)
}

// wipeEverything acts as the operator, who alone can open a generation if no process has survived.
func wipeEverything(i *injection) {
	i.destroyData(record.LossOfEverything, i.listProcesses())
	i.startProcesses(i.listProcesses()...)
	time.Sleep(5 * time.Second)
	WaitUntil(readinessTimeout, func() bool {
		status, _ := i.CallAPI(i.Gateways[0], http.MethodPost, "open-generation")
		return status == http.StatusOK
	})
}
