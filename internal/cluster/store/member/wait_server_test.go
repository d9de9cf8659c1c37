package member

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
)

func openClient(t *testing.T, config Config) *etcdstore.Client {
	t.Helper()
	client, err := etcdstore.Open(etcdstore.Config{
		Endpoints: config.Endpoints, TLS: config.Identity.NewStoreTLSConfig(),
		Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestColdStartNeedsAMajorityOfWaitingMembersAndNoSurvivor(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	stopMember, config := startMembers(t, []*Member{member})[member], member.config
	survivor := openClient(t, config)
	waitUntil(t, "the first client to connect", survivor.IsConnected)
	stopMember()
	stopServing := member.serveWait()
	defer stopServing()
	client := openClient(t, config)
	config.Endpoints = []string{config.Address, reserveAddress(t), reserveAddress(t)}
	minorityClient := openClient(t, config)
	// That exceeds the handler's survivorTimeout.
	time.Sleep(3500 * time.Millisecond)
	if client.IsWaitingAfterColdStart() {
		t.Error("the member reports a cold start while a survivor runs")
	}
	requireNoError(t, survivor.Close())
	waitUntil(t, "the member to report a cold start", client.IsWaitingAfterColdStart)
	time.Sleep(200 * time.Millisecond)
	if minorityClient.IsWaitingAfterColdStart() {
		t.Error("one of three members proves a cold start, expected a majority")
	}
}

func TestRestartedMemberIsListedAsUpOnceItIsReady(t *testing.T) {
	t.Parallel()
	member := newSingleMember(t, 0)
	client := openClient(t, member.config)
	// The client's reconnection backoff reaches its maximum.
	time.Sleep(time.Second)
	runUntilReady(t, member)
	result := make(chan []store.MemberStatus)
	client.CheckMembers(func(statuses []store.MemberStatus) { result <- statuses })
	if actual, expected := <-result, []store.MemberStatus{{Address: member.config.Address, IsUp: true}}; !slices.Equal(actual, expected) {
		t.Errorf("members are %+v, expected %+v", actual, expected)
	}
}
