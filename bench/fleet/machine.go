package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	// These lie in a machine's directory.
	pidFile, storeDirectory, resultsDirectory = "pid", "store", "results"
	// These lie in resultsDirectory.
	logFile, recordsFile, measurementsFile = "log", "records", "measurements.json"

	readyTimeout = 90 * time.Second
)

// machine is the one on which this program runs. It has one process, which is a server or a generator.
type machine struct {
	probe
	layout    *layout
	directory string
	// index counts the machines of its role.
	index int
}

// newMachineCommand returns a command that does nothing on a spare. run gets the arguments after DIRECTORY.
func newMachineCommand(usage, summary string, run func(m *machine, arguments []string) error) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: cobra.ExactArgs(strings.Count(usage, " ")),
		RunE: func(_ *cobra.Command, arguments []string) (err error) {
			m := &machine{}
			if m.layout, err = readLayout(arguments[1]); err != nil {
				return err
			}
			if m.directory, err = filepath.Abs(arguments[2]); err != nil {
				return err
			}
			index := slices.IndexFunc(m.layout.Machines, func(other probe) bool { return other.Host == arguments[0] })
			if index < 0 {
				fmt.Println("spare")
				return nil
			}
			m.probe = m.layout.Machines[index]
			m.index = slices.Index(filterRole(m.layout.Machines, m.Role), m.probe)
			return run(m, arguments[3:])
		},
	}
}

func (m *machine) getPath(names ...string) string {
	return filepath.Join(m.directory, filepath.Join(names...))
}

// prepareRun discards the previous run. It checks the packet filter now, because a fault that fails would waste the run.
func (m *machine) prepareRun([]string) error {
	if err := errors.Join(m.stopRun(nil), os.RemoveAll(m.getPath(storeDirectory)), os.RemoveAll(m.getPath(resultsDirectory))); err != nil {
		return err
	}
	if err := os.MkdirAll(m.getPath(resultsDirectory), 0o755); err != nil || m.Role == roleGenerator {
		return err
	}
	if len(m.listFilterFaults()) > 0 {
		if err := runNft(fmt.Sprintf(filterRules, "check"), "--check"); err != nil {
			return err
		}
	}
	if err := m.startServer(); err != nil {
		return err
	}
	for endTime := time.Now().Add(readyTimeout); ; time.Sleep(200 * time.Millisecond) {
		_, err := fetchURL("http://"+m.getMonitoringAddress()+"/readyz", "", time.Second)
		if err == nil {
			return nil
		}
		if time.Now().After(endTime) || m.findProcess() == 0 {
			return fmt.Errorf("the %s is not ready, see %s: %w", m.Role, m.getPath(resultsDirectory, logFile), err)
		}
	}
}

func (m *machine) stopRun([]string) error {
	err := m.killProcess()
	for _, index := range m.listFilterFaults() {
		err = errors.Join(err, removeFilter(index))
	}
	return err
}

// joinAddresses formats the address of each machine of role, and separates them by commas.
func (l *layout) joinAddresses(role, format string) string {
	var texts []string
	for _, machine := range filterRole(l.Machines, role) {
		texts = append(texts, fmt.Sprintf(format, machine.Address))
	}
	return strings.Join(texts, ",")
}

func (l *layout) getTokenKeyPath() string { return l.getPath(secretsDirectory, "token-1.key") }

func (m *machine) startServer(options ...string) error {
	const zoneCount = 3
	l := m.layout
	regionIndex := 0
	for _, other := range filterRole(l.Machines, m.Role)[:m.index] {
		if other.Region == m.Region {
			regionIndex++
		}
	}
	arguments := []string{
		m.Role, "--log.format=json", "--node.name=" + m.Host, "--node.ip=" + m.Address.String(), "--node.region=" + m.Region,
		fmt.Sprintf("--node.zone=%s-%d", m.Region, 1+regionIndex%zoneCount), "--store.endpoints=" + l.joinAddresses(roleStore, "%s:7870"),
		"--secrets.tls-directory=" + l.getPath(secretsDirectory), "--secrets.token-key-files=" + l.getTokenKeyPath(),
		"--" + m.Role + ".monitoring-listen=" + m.getMonitoringAddress(),
	}
	switch m.Role {
	case roleStore:
		arguments = append(arguments, "--store.data-directory="+m.getPath(storeDirectory))
	case roleNode:
		arguments = append(arguments, fmt.Sprint("--sfu.max-participants=", m.Cores*l.ParticipantsPerCore),
			fmt.Sprint("--sfu.media-listen=:", m.getPorts().media), fmt.Sprint("--sfu.cluster-listen=:", m.getPorts().cluster))
	}
	_, err := m.startProcess(slices.Concat(arguments, options, l.ServerOptions))
	return err
}

// runGenerator runs this machine's shard. Its exit status says nothing, since only the merged records show the faults.
func (m *machine) runGenerator(startTime time.Time) error {
	l, recordsPath := m.layout, m.getPath(resultsDirectory, recordsFile)
	arguments := []string{
		"load", l.getPath(scenarioFile), "--url=" + l.joinAddresses(roleGateway, "http://%s:7880"), "--secrets.token-key-files=" + l.getTokenKeyPath(),
		fmt.Sprintf("--shard=%d/%d", m.index, len(filterRole(l.Machines, roleGenerator))),
		"--start-at=" + startTime.Format(time.RFC3339Nano), "--records=" + recordsPath,
	}
	for _, server := range slices.Concat(filterRole(l.Machines, roleGateway), filterRole(l.Machines, roleNode)) {
		arguments = append(arguments, fmt.Sprintf("--region-networks=%s=%s/32", server.Region, server.Address))
	}
	exited, err := m.startProcess(append(arguments, l.PlanOptions...))
	if err != nil {
		return err
	}
	<-exited
	if information, err := os.Stat(recordsPath); err != nil || information.Size() == 0 {
		return fmt.Errorf("the generator wrote no records, see %s", m.getPath(resultsDirectory, logFile))
	}
	return nil
}

// startProcess starts steadycall, which outlives this program. The channel closes when it has exited.
func (m *machine) startProcess(arguments []string) (<-chan struct{}, error) {
	log, err := os.OpenFile(m.getPath(resultsDirectory, logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(getBinaryPath(), arguments...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = m.directory, log, log, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The log has the cause.
		close(exited)
	}()
	return exited, os.WriteFile(m.getPath(pidFile), []byte(strconv.Itoa(command.Process.Pid)), 0o644)
}

// findProcess returns the ID of the running process, or 0. Its working directory shows that the ID has not been reused.
func (m *machine) findProcess() int {
	text, _ := os.ReadFile(m.getPath(pidFile))
	pid, _ := strconv.Atoi(string(text))
	actual, _ := os.Stat(fmt.Sprintf("/proc/%d/cwd", pid))
	expected, _ := os.Stat(m.directory)
	if !os.SameFile(actual, expected) {
		return 0
	}
	return pid
}

func (m *machine) signalProcess(signal syscall.Signal) error {
	if pid := m.findProcess(); pid != 0 {
		return syscall.Kill(pid, signal)
	}
	return nil
}

func (m *machine) killProcess() error {
	err := m.signalProcess(syscall.SIGKILL)
	for err == nil && m.findProcess() != 0 {
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// fetchURL returns the body of a successful GET. token may be empty.
func fetchURL(url, token string, timeout time.Duration) ([]byte, error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s: %.200s", url, response.Status, body)
	}
	return body, err
}
