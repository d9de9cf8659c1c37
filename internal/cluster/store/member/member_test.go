package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/pki"
)

// waitTimeout is a limit for hangs, not a speed goal.
const waitTimeout = time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: expected %s", waitTimeout, description)
		}
	}
}

// reserveAddress returns an address whose ports no other test uses. They lie below those of package
// devcluster and of outgoing connections, and a listener on the port before them keeps other tests out.
func reserveAddress(t *testing.T) string {
	t.Helper()
	var address string
	waitUntil(t, "free ports", func() bool {
		reserved := fmt.Sprint("127.0.0.1:", 11000+(PortCount+1)*rand.IntN(200))
		listener, err := net.Listen("tcp", reserved)
		if err == nil {
			t.Cleanup(func() { _ = listener.Close() })
			address = offsetPort(reserved, 1)
		}
		return err == nil
	})
	return address
}

// newSingleMember returns the only member of a store.
func newSingleMember(t *testing.T, quotaBytes int64) *Member {
	t.Helper()
	secrets, err := pki.GenerateClusterSecrets(filepath.Join(t.TempDir(), "secrets"))
	requireNoError(t, err)
	identity, err := pki.LoadRoleIdentity(secrets.TLSDirectory, config.RoleStore)
	requireNoError(t, err)
	address := reserveAddress(t)
	return New(Config{
		Endpoints: []string{address}, Address: address, ListenAddress: address, DataDirectory: t.TempDir(),
		Identity: identity, Logger: slog.New(slog.DiscardHandler), QuotaBytes: quotaBytes,
	})
}

func runUntilReady(t *testing.T, member *Member) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- member.Run(t.Context()) }()
	t.Cleanup(func() { requireNoError(t, <-result) })
	waitUntil(t, "the member to be ready", func() bool { return member.GetStatus().IsReady })
}

// Opening a named pipe for writing blocks until it has a reader, as any write does on a hung disk.
func TestMemberWithAHungDiskIsNotReady(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	runUntilReady(t, member)
	pipePath, probePath := filepath.Join(member.config.DataDirectory, "pipe"), filepath.Join(member.config.DataDirectory, probeFileName)
	requireNoError(t, errors.Join(syscall.Mkfifo(pipePath, 0o600), os.Rename(pipePath, probePath)))
	waitUntil(t, "the member to be neither ready nor the leader", func() bool {
		return !member.GetStatus().IsReady && !member.GetStatus().IsLeader && !member.getState().IsLeader
	})
	member.health.syncStartTime.Store(new(time.Now().Add(-diskHangTimeout - time.Second)))
	if member.CheckHealth() == nil {
		t.Errorf("CheckHealth after a hang of %s: expected an error", diskHangTimeout)
	}
	reader, err := os.OpenFile(probePath, os.O_RDWR, 0)
	requireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	waitUntil(t, "the member to be ready again", func() bool { return member.GetStatus().IsReady && member.CheckHealth() == nil })
	requireNoError(t, os.Remove(probePath))
}

// messageWriter passes on each log line, unless its reader lags.
type messageWriter chan string

func (w messageWriter) Write(line []byte) (int, error) {
	select {
	case w <- string(line):
	default:
	}
	return len(line), nil
}

func TestStoreOverItsQuotaIsReportedAndWritesOnceSpaceIsFreed(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 4<<20)
	runUntilReady(t, member)
	messages, tlsConfig := make(messageWriter, 100), member.config.Identity.NewStoreTLSConfig()
	client, err := etcdstore.Open(etcdstore.Config{
		Endpoints: member.config.Endpoints, TLS: tlsConfig, Post: func(callback func()) { callback() }, Logger: slog.New(slog.NewTextHandler(messages, nil)),
	})
	requireNoError(t, err)
	defer client.Close()
	tryWrite := func(key string, byteCount int) bool {
		result := make(chan error, 1)
		write := store.Operation{Kind: store.Put, Key: key, Value: make([]byte, byteCount)}
		client.Execute(store.Transaction{Then: []store.Operation{write}}, func(_ store.Result, err error) { result <- err })
		return <-result == nil
	}
	waitUntil(t, "a write to fail for lack of space", func() bool {
		return !tryWrite(fmt.Sprint("large/", rand.Uint64()), 300_000) && client.GetWriteFailures().NoSpace > 0
	})
	waitUntil(t, "a log line with the cause", func() bool { return len(messages) > 0 && strings.Contains(<-messages, "database space exceeded") })

	result, err := client.Run(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: "large/", End: store.GetPrefixEnd("large/")}}}, waitTimeout)
	requireNoError(t, err)
	// The member compacts by itself only after historyRetention.
	connection, err := grpc.NewClient(member.config.Address, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)))
	requireNoError(t, err)
	defer connection.Close()
	_, err = pb.NewKVClient(connection).Compact(context.Background(), &pb.CompactionRequest{Revision: result.Revision, Physical: true})
	requireNoError(t, err)
	waitUntil(t, "a write to succeed", func() bool { return tryWrite("large/last", 1<<20) })
}

// The only other member does not answer, so etcd could take no identity from it.
func TestLearnerStartsUnderItsAdmittedIdentity(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	member.tlsFiles = member.config.Identity.Files
	ownURL, otherURL := getRaftURL(member.config.Address), getRaftURL(reserveAddress(t))
	admitted := admission{MemberID: 7, ClusterID: 9, InitialCluster: fmt.Sprintf("%s=%s,other=%s", member.config.Address, &ownURL, &otherURL)}
	running, err := member.startLearner(admitted, nil)
	requireNoError(t, err)
	defer running.close()
	if memberID, clusterID := running.server.MemberID(), running.server.Cluster().ID(); memberID != 7 || clusterID != 9 {
		t.Errorf("member ID %d and cluster ID %d, expected 7 and 9", memberID, clusterID)
	}
}

func TestAdmissionsOfAFailingMemberBackOffAndDelayNoOther(t *testing.T) {
	backoffs, admissionCounts, startTime := map[string]admissionBackoff{}, map[string]int{}, time.Unix(1000, 0)
	for now := startTime; now.Before(startTime.Add(time.Hour)); now = now.Add(pollInterval) {
		states := []peerState{{Address: "failing", WaitID: now.String()}, {Address: "full", WaitID: "1", IsUnwritable: true}}
		if admissionCounts["intact"] == 0 {
			states = append(states, peerState{Address: "intact", WaitID: "2"})
		}
		if selected, isFound := selectWaitingMember(states, "", backoffs, now); isFound {
			admissionCounts[selected.Address]++
			backoffs[selected.Address] = backoffs[selected.Address].addAdmission(now)
		}
	}
	if delay := backoffs["intact"].admissionTime.Sub(startTime); delay != pollInterval {
		t.Errorf("the intact member was admitted after %s, expected %s", delay, pollInterval)
	}
	if count := admissionCounts["failing"]; count < 200 || count > 240 || admissionCounts["full"] > 0 {
		t.Errorf("admissions in one hour: %v, expected 200 to 240 of the failing member and none of the full one", admissionCounts)
	}
}

func TestOneMemberDefragmentsAtATime(t *testing.T) {
	states := []peerState{{Address: "a"}, {Address: "b", NeedsDefragmentation: true}, {Address: "c", NeedsDefragmentation: true}}
	for current, expected := range map[string]string{"": "b", "a": "b", "c": "c", "absent": "b"} {
		if actual := selectDefragmenter(current, states); actual != expected {
			t.Errorf("selectDefragmenter(%q): expected %q, actual %q", current, expected, actual)
		}
	}
}
