package devcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
)

// SupervisedFlag makes a role exit when its standard input ends, which it does when the parent dies.
const SupervisedFlag = "exit-with-stdin"

// Process is one node of a Cluster. It keeps its name and addresses across restarts.
type Process struct {
	Name string
	Role config.Role
	Location
	// Address is the advertised cluster address, by which status snapshots name the process.
	Address string
	// MonitoringURL is the base URL of /status, /metrics, /healthz and /readyz.
	MonitoringURL string
	// URL is the base URL of a gateway.
	URL string
	// MediaAddress is where an SFU receives media.
	MediaAddress netip.AddrPort
	// DataDirectory is the disk of a store member. The other roles have none.
	DataDirectory string
	TLSDirectory  string
	// Inbound and Outbound shape the traffic through the relays. The caller passes its clients' traffic through them.
	Inbound, Outbound Shaper
	// Egress is Options.NodeEgress, for an SFU's media to other nodes. The caller passes that to its clients through it.
	Egress EgressQueue

	cluster *Cluster
	// launcher is a command that executes the process, or empty.
	launcher []string
	// cpuLimit is in cores, or 0 for none.
	cpuLimit float64
	// clusterListenAddress differs from Address if a relay is in front of the process.
	clusterListenAddress string

	mutex    sync.Mutex
	settings map[string]string
	child    *child
	// executable replaces Options.Executable, unless it is empty.
	executable string
	// endedCPUTime is the CPU time of the children that have ended.
	endedCPUTime time.Duration
}

// child is one run of a Process.
type child struct {
	process        *os.Process
	isExitExpected atomic.Bool
	// isTerminating makes an exit expected if it is with status 0 or by SIGTERM itself.
	isTerminating atomic.Bool
	exited        chan struct{}
	// exitError is valid once exited is closed.
	exitError  error
	stopMutex  sync.Mutex
	stopCauses stopCause
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (p *Process) getChild() *child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child
}

// GetLogPath returns the file that holds the log of every run of the process.
func (p *Process) GetLogPath() string {
	return filepath.Join(p.cluster.options.LogDirectory, p.Name+".log")
}

// GetPID returns the process ID, or 0 if the process is not running.
func (p *Process) GetPID() int {
	if child := p.getChild(); child != nil && !child.hasExited() {
		return child.process.Pid
	}
	return 0
}

// GetEndedCPUTime returns the user and kernel CPU time of the runs that have ended.
func (p *Process) GetEndedCPUTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.endedCPUTime
}

// Configure sets a configuration key for the later runs of the process.
func (p *Process) Configure(key, value string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.settings[key] = value
}

// SetExecutable sets the steadycall binary for the later runs of the process; empty means Options.Executable.
func (p *Process) SetExecutable(path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.executable = path
}

// Restart kills the process if it runs, and starts it. It does not wait until the process is ready.
func (p *Process) Restart() error {
	p.Kill()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil && !p.child.hasExited() {
		return nil // A concurrent Restart has started it.
	}
	logFile, err := os.OpenFile(p.GetLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	command := p.newCommand(logFile)
	if _, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	if err != nil {
		return errors.Join(fmt.Errorf("start %s: %w", p.Name, err), logFile.Close())
	}
	p.child = &child{process: command.Process, exited: make(chan struct{})}
	go p.waitForExit(p.child, command, logFile)
	if p.cpuLimit > 0 {
		go p.child.limitCPU(p.cpuLimit)
	}
	return nil
}

func (p *Process) newCommand(log io.Writer) *exec.Cmd {
	arguments := []string{string(p.Role), "--" + SupervisedFlag, "--store.endpoints=" + strings.Join(p.cluster.StoreEndpoints, ",")}
	for _, key := range slices.Sorted(maps.Keys(p.settings)) {
		arguments = append(arguments, "--"+strings.ReplaceAll(key, "_", "-")+"="+p.settings[key])
	}
	arguments = slices.Concat(p.launcher, []string{cmp.Or(p.executable, p.cluster.options.Executable)}, arguments)
	command := exec.Command(arguments[0], arguments[1:]...)
	// The settings of another cluster in the user's environment must not reach this one.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, config.EnvironmentPrefix) })
	if size := p.cluster.options.SectionSize; size != 0 {
		command.Env = append(command.Env, config.SectionSizeVariable+"="+strconv.Itoa(size))
	}
	if p.cpuLimit > 0 {
		// Go chooses this value in a container with such a limit.
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", max(2, math.Ceil(p.cpuLimit))))
	}
	// In its own process group, a child does not receive the terminal's Ctrl-C,
	// and the kernel continues it if it is paused when the parent dies.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if p.cluster.options.Log != nil {
		log = io.MultiWriter(log, p.cluster.options.Log)
	}
	command.Stdout, command.Stderr = log, log
	return command
}

func (p *Process) waitForExit(child *child, command *exec.Cmd, logFile io.Closer) {
	child.exitError = errors.Join(command.Wait(), logFile.Close())
	p.mutex.Lock()
	p.endedCPUTime += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	p.mutex.Unlock()
	close(child.exited)
	status := command.ProcessState.Sys().(syscall.WaitStatus)
	hasTerminated := child.isTerminating.Load() && (status.ExitStatus() == 0 || status.Signal() == syscall.SIGTERM)
	if handleExit := p.cluster.options.HandleExit; handleExit != nil && !child.isExitExpected.Load() && !hasTerminated {
		handleExit(p, child.exitError)
	}
}

// sendSignal signals the process, unless it has ended.
func (p *Process) sendSignal(signal syscall.Signal) {
	if child := p.getChild(); child != nil {
		if signal == syscall.SIGKILL {
			child.isExitExpected.Store(true)
		}
		if signal == syscall.SIGTERM {
			child.isTerminating.Store(true)
		}
		_ = child.process.Signal(signal) // It fails only if the child has ended.
	}
}

// SendKill sends SIGKILL. It does not wait.
func (p *Process) SendKill() { p.sendSignal(syscall.SIGKILL) }

// Kill sends SIGKILL and waits until the process has ended.
func (p *Process) Kill() { KillAll(p) }

// KillAll kills processes at the same instant, as a power loss does, and waits until they have ended.
func KillAll(processes ...*Process) {
	for _, process := range processes {
		process.SendKill()
	}
	for _, process := range processes {
		_ = process.Wait() // The error is the signal.
	}
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.getChild().setStopCause(stopCausePause, true) }

// Resume ends Pause.
func (p *Process) Resume() { p.getChild().setStopCause(stopCausePause, false) }

// Terminate sends SIGTERM, on which an SFU drains. It does not wait.
func (p *Process) Terminate() { p.sendSignal(syscall.SIGTERM) }

// Wait waits until the process has ended, and returns an error unless its exit status was 0.
func (p *Process) Wait() error {
	child := p.getChild()
	if child == nil {
		return nil
	}
	<-child.exited
	return child.exitError
}
