package process

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestProcessWithUnreadLogObeysSIGTERM(t *testing.T) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	requireNoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	for err == nil {
		_, err = writer.Write(make([]byte, 4096))
	}
	checkGatewayObeysSIGTERM(t, writer)
}

func TestProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, reader.Close())
	checkGatewayObeysSIGTERM(t, writer)
}

func checkGatewayObeysSIGTERM(t *testing.T, log *os.File) {
	t.Helper()
	// An address of its own keeps the default ports free of other tests.
	ip := fmt.Sprintf("127.77.%d.%d", os.Getpid()>>7&0xff, os.Getpid()&0x7f+1)
	arguments := newOperatorSecrets(t).getArguments("gateway", "--node.ip="+ip, "--store.endpoints="+ip+":7870",
		"--gateway.listen="+ip+":7880", "--gateway.cluster-listen="+ip+":7881", "--gateway.monitoring-listen="+ip+":7889")
	command := exec.CommandContext(t.Context(), executable, arguments[1:]...)
	command.Stderr = log
	requireNoError(t, command.Start())
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	waitUntil(t, "the gateway to be healthy", func() bool { return isGatewayHealthy(ip) })
	requireNoError(t, command.Process.Signal(syscall.SIGTERM))
	waitUntil(t, "the gateway to exit", func() bool { return len(exited) > 0 })
	requireNoError(t, <-exited)
}

func isGatewayHealthy(ip string) bool {
	response, err := http.Get("http://" + ip + ":7889/healthz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
