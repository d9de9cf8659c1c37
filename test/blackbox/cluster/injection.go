package cluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// injection is one fault in progress. Its methods are the steps of which faults consist, and may run concurrently.
type injection struct {
	*Cluster
	owner, standby *Process

	mutex  sync.Mutex
	random *rand.Rand
	fault  record.Fault
}

var partitionCount atomic.Int64

// InjectFault aims the named fault at the holders of room, and records it once the cluster is ready again.
func (c *Cluster) InjectFault(name, room string, seed uint64) (record.Fault, error) {
	i := &injection{Cluster: c, random: rand.New(rand.NewPCG(seed, 0))}
	var target string
	i.owner, i.standby, target = c.findHolders(room, rand.New(rand.NewPCG(seed, 1)).Float64())
	i.fault = record.Fault{Name: name, StartTime: c.recorder.ReadClock()}
	i.addStep("aim at %s", target)
	faults[name](i)
	c.startProcesses(c.listProcesses()...)
	err := c.waitUntilReady()
	c.recorder.AddEvent(record.Event{Fault: &i.fault})
	return i.fault, err
}

func (i *injection) addStep(format string, arguments ...any) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	step := fmt.Sprintf("%.2f: %s", i.recorder.ReadClock().Seconds(), fmt.Sprintf(format, arguments...))
	i.fault.Steps = append(i.fault.Steps, step)
}

func (i *injection) drawFraction() float64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.random.Float64()
}

// drawDuration is log-uniform, so that short faults, which race with the takeover, are as common as long ones.
func (i *injection) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), i.drawFraction()))
}

func (i *injection) drawProcess(processes []*Process) *Process {
	return processes[int(i.drawFraction()*float64(len(processes)))]
}

func (i *injection) killProcesses(processes ...*Process) {
	i.addStep("kill %v", processes)
	i.endProcesses(syscall.SIGKILL, processes)
}

func (i *injection) endProcesses(signal syscall.Signal, processes []*Process) {
	stopProcesses(signal, processes...)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, process := range processes {
		i.fault.EndsNode = i.fault.EndsNode || process.role == "sfu"
	}
}

func (i *injection) startAfterDelay(processes ...*Process) {
	time.Sleep(i.drawDuration(100*time.Millisecond, 5*time.Second))
	i.addStep("start %v", processes)
	i.startProcesses(processes...)
}

func (i *injection) restartProcesses(processes ...*Process) {
	i.killProcesses(processes...)
	i.startAfterDelay(processes...)
}

func (i *injection) drainProcesses(processes ...*Process) {
	i.addStep("drain %v", processes)
	i.endProcesses(syscall.SIGTERM, processes)
	i.startAfterDelay(processes...)
}

func (i *injection) sleepForFault() { time.Sleep(i.drawDuration(300*time.Millisecond, 10*time.Second)) }

func (i *injection) pauseProcesses(processes ...*Process) {
	i.pauseDuring(i.sleepForFault, processes...)
}

func (i *injection) pauseDuring(action func(), processes ...*Process) {
	i.addStep("pause %v", processes)
	sendSignal(syscall.SIGSTOP, processes...)
	action()
	i.addStep("continue %v", processes)
	sendSignal(syscall.SIGCONT, processes...)
}

// partitionDuring applies an nftables verdict to the packets between left and right, in both directions.
func (i *injection) partitionDuring(action func(), verdict string, left, right []*Process) {
	table := fmt.Sprint("partition", partitionCount.Add(1))
	i.addStep("partition %v from %v: %s", left, right, verdict)
	runCommand("nft", fmt.Sprintf(`table ip %s { chain forward { type filter hook forward priority 0;
		ip saddr %s ip daddr %s %s; ip daddr %[2]s ip saddr %[3]s %[4]s; }; }`,
		table, formatAddresses(left), formatAddresses(right), verdict))
	action()
	i.addStep("heal %v", left)
	runCommand("nft", "delete table ip "+table)
}

func formatAddresses(processes []*Process) string {
	var addresses []string
	for _, process := range processes {
		addresses = append(addresses, process.IP)
	}
	return "{" + strings.Join(addresses, ",") + "}"
}

func (i *injection) partitionProcesses(left, right []*Process) {
	i.partitionDuring(i.sleepForFault, "drop", left, right)
}

func (i *injection) isolateDuring(action func(), processes ...*Process) {
	i.partitionDuring(action, "drop", processes, excludeProcesses(i.listProcesses(), processes...))
}

func (i *injection) isolateProcesses(processes ...*Process) {
	i.isolateDuring(i.sleepForFault, processes...)
}

func (i *injection) wipeDisks(stores ...*Process) {
	i.addStep("wipe %v", stores)
	for _, store := range stores {
		if err := os.RemoveAll(i.getPath(store.Name)); err != nil {
			panic(err)
		}
	}
}

// saveDisks copies the disks of running members, for rollBackDisks. It returns once the copies are outdated.
func (i *injection) saveDisks(stores ...*Process) {
	for _, store := range stores {
		i.pauseDuring(func() {
			runCommand("cp", "-a", "--sparse=always", i.getPath(store.Name), i.getPath(store.Name+".old"))
		}, store)
	}
	time.Sleep(3 * time.Second)
}

func (i *injection) rollBackDisks(stores ...*Process) {
	i.wipeDisks(stores...)
	i.addStep("roll back %v", stores)
	for _, store := range stores {
		runCommand("mv", i.getPath(store.Name+".old"), i.getPath(store.Name))
	}
}

// destroyData kills the processes, which include every store member, and wipes the store. It first lets the last
// answers reach the clients and the standbys.
func (i *injection) destroyData(loss record.Loss, processes []*Process) {
	i.killProcesses(processes...)
	time.Sleep(2 * time.Second)
	i.fault.Loss, i.fault.LossTime = loss, i.recorder.ReadClock()
	i.wipeDisks(i.Stores...)
}
