package process

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/devcluster"
)

func TestRaftDoesNotUseTheProxyOfWebhooks(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.Errorf("the proxy has received a request for %s, expected none", request.Host)
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	cluster := startCluster(t, devcluster.Options{StoreCount: 2})
	devcluster.KillAll(cluster.Processes...)
	t.Setenv("HTTPS_PROXY", proxy.URL)
	for index, process := range cluster.Processes {
		// Go exempts loopback addresses and "localhost" from proxies, but not this spelling of it.
		cluster.StoreEndpoints[index] = strings.Replace(process.Address, "127.0.0.1", "LOCALHOST", 1)
		process.Configure("store.advertise", cluster.StoreEndpoints[index])
	}
	restartProcesses(t, cluster.Processes...)
	waitUntil(t, "a member to be ready", func() bool { return t.Failed() || getMemberStatus(cluster.Processes[0]).IsReady })
}

func TestRunningMemberDoesNotReadItsCertificateAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{StoreCount: 2})
	running, restarted := cluster.Processes[0], cluster.Processes[1]
	requireNoError(t, os.RemoveAll(running.TLSDirectory))
	restartProcesses(t, restarted)
	waitUntil(t, "the restarted member to be ready", func() bool { return getMemberStatus(restarted).IsReady })
}
