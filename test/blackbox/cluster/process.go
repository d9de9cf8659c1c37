package cluster

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// readinessTimeout exceeds the minute for which a node may be avoided after a fault.
const readinessTimeout = 90 * time.Second

// Process is one server, through its restarts.
type Process struct {
	Name, IP      string
	role, zone    string
	locationFlags []string

	mutex sync.Mutex
	// command is nil while the process does not run.
	command    *exec.Cmd
	isStopping bool
}

func (p *Process) String() string { return p.Name }

func (p *Process) getMonitoringAddress() string { return p.IP + ":7000" }

func (p *Process) isRunning() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.command != nil
}

// startProcesses skips those that run. It records an exit that stopProcesses has not caused.
func (c *Cluster) startProcesses(processes ...*Process) {
	for _, process := range processes {
		if !process.isRunning() {
			c.startProcess(process)
		}
	}
}

func (c *Cluster) startProcess(process *Process) {
	logFile, err := os.OpenFile(c.getPath(process.Name+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		panic(err)
	}
	defer logFile.Close()
	arguments := []string{"netns", "exec", process.Name, c.options.Executable, process.role}
	command := exec.Command("ip", append(arguments, c.listFlags(process)...)...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		panic(err)
	}
	process.mutex.Lock()
	defer process.mutex.Unlock()
	process.command, process.isStopping = command, false
	go func() {
		err := command.Wait()
		process.mutex.Lock()
		defer process.mutex.Unlock()
		if process.command = nil; !process.isStopping {
			c.recorder.AddEvent(record.Event{Failure: fmt.Sprintf("%s has exited by itself: %v", process, err)})
		}
	}()
}

func sendSignal(signal syscall.Signal, processes ...*Process) {
	for _, process := range processes {
		process.mutex.Lock()
		if process.command != nil {
			process.isStopping = signal == syscall.SIGKILL || signal == syscall.SIGTERM
			_ = process.command.Process.Signal(signal) // It fails only for a process that has exited.
		}
		process.mutex.Unlock()
	}
}

func stopProcesses(signal syscall.Signal, processes ...*Process) {
	sendSignal(signal, processes...)
	for _, process := range processes {
		if !WaitUntil(time.Minute, func() bool { return !process.isRunning() }) {
			panic(fmt.Sprintf("%s still runs a minute after the signal %q", process, signal))
		}
	}
}

func (c *Cluster) waitUntilProcessesAreReady(processes ...*Process) error {
	for _, process := range processes {
		var status int
		var body []byte
		if !WaitUntil(readinessTimeout, func() bool {
			status, body = c.sendRequest(http.MethodGet, process.getMonitoringAddress()+"/readyz", "")
			return status == http.StatusOK
		}) {
			return fmt.Errorf("%s is not ready after %v: status %d: %s", process, readinessTimeout, status, body)
		}
	}
	return nil
}

// waitUntilReady waits until every process is ready, and every gateway reads the rooms.
func (c *Cluster) waitUntilReady() error {
	if err := c.waitUntilProcessesAreReady(c.listProcesses()...); err != nil {
		return err
	}
	for _, gateway := range c.Gateways {
		var status int
		var body []byte
		if !WaitUntil(readinessTimeout, func() bool {
			status, body = c.CallAPI(gateway, http.MethodGet, "rooms")
			return status == http.StatusOK
		}) {
			return fmt.Errorf("GET rooms at %s fails after %v: status %d: %s", gateway, readinessTimeout, status, body)
		}
	}
	return nil
}

func (c *Cluster) findLeader() *Process {
	for _, store := range c.Stores {
		_, body := c.sendRequest(http.MethodGet, store.getMonitoringAddress()+"/metrics", "")
		if strings.Contains(string(body), "\netcd_server_is_leader 1") {
			return store
		}
	}
	return c.Stores[0]
}

// WaitUntil polls condition, and reports whether it became true within timeout.
func WaitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
