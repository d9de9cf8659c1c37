package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/curvato/steadycall/internal/ops/monitoring"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	// logTailBytes is how much of a process's log an error quotes.
	logTailBytes = 2000
)

// GetStatus reads the process's /status. A paused process does not answer, so ctx needs a deadline.
func (p *Process) GetStatus(ctx context.Context) (monitoring.Status, error) {
	var status monitoring.Status
	body, err := p.fetchMonitoring(ctx, "/status")
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(body, &status)
}

// CheckReady returns an error unless the process reports that it is ready.
func (p *Process) CheckReady(ctx context.Context) error {
	_, err := p.fetchMonitoring(ctx, "/readyz")
	return err
}

// WaitUntilReady waits until the process is ready. It fails if the process or ctx ends first.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	child := p.getChild()
	for p.CheckReady(ctx) != nil {
		select {
		case <-child.exited:
			return fmt.Errorf("%s ended before it was ready: %w\n%s", p.Name, child.exitError, p.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w\n%s", p.Name, ctx.Err(), p.ReadLogTail())
		case <-time.After(readinessPollInterval):
		}
	}
	return nil
}

// ReadLogTail returns the end of the process's log, for error messages.
func (p *Process) ReadLogTail() string {
	log, err := os.ReadFile(p.GetLogPath())
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailBytes):])
}

func (p *Process) fetchMonitoring(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.MonitoringURL+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+p.cluster.AdminToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s of %s: %s: %s", path, p.Name, response.Status, body)
	}
	return body, err
}
