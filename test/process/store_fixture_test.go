package process

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/devcluster"
)

const (
	writerCount  = 4
	writtenKeys  = "written/"
	writeTimeout = 500 * time.Millisecond
)

// storeFixture is a store under continuous writes. At the end of the test it checks that no acknowledged write is lost.
type storeFixture struct {
	t       *testing.T
	members []*devcluster.Process
	client  *etcdstore.Client

	mutex            sync.Mutex
	acknowledgedKeys []string
}

func startStoreFixture(t *testing.T, memberCount int) *storeFixture {
	t.Helper()
	return startStoreFixtureWithOptions(t, devcluster.Options{StoreCount: memberCount, IsPartitionable: true})
}

func startStoreFixtureWithOptions(t *testing.T, options devcluster.Options) *storeFixture {
	t.Helper()
	cluster := startCluster(t, options)
	client, err := cluster.OpenStore()
	requireNoError(t, err)
	fixture := &storeFixture{t: t, members: cluster.Processes, client: client}
	var writers sync.WaitGroup
	for writerIndex := range writerCount {
		writers.Go(func() { fixture.writeKeys(writerIndex) })
	}
	t.Cleanup(func() {
		writers.Wait()
		if !t.Failed() {
			fixture.checkAcknowledgedKeys()
		}
		requireNoError(t, client.Close())
	})
	fixture.waitForWrites()
	return fixture
}

func (f *storeFixture) writeKeys(writerIndex int) {
	for sequence := 0; f.t.Context().Err() == nil; sequence++ {
		key := fmt.Sprintf("%s%d/%d", writtenKeys, writerIndex, sequence)
		if _, err := f.client.Run(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: key}}}, writeTimeout); err == nil {
			f.mutex.Lock()
			f.acknowledgedKeys = append(f.acknowledgedKeys, key)
			f.mutex.Unlock()
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (f *storeFixture) getAcknowledgedCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.acknowledgedKeys)
}

func (f *storeFixture) waitForWrites() {
	f.t.Helper()
	expectedCount := f.getAcknowledgedCount() + 100
	waitUntil(f.t, "100 more acknowledged writes", func() bool { return f.getAcknowledgedCount() >= expectedCount })
}

// checkUnavailable checks that no write is acknowledged for long enough to elect a leader.
func (f *storeFixture) checkUnavailable() {
	f.t.Helper()
	time.Sleep(writeTimeout)
	countBefore := f.getAcknowledgedCount()
	time.Sleep(2 * time.Second)
	if count := f.getAcknowledgedCount(); count != countBefore {
		f.t.Fatalf("%d writes were acknowledged, expected none", count-countBefore)
	}
}

func (f *storeFixture) checkAcknowledgedKeys() {
	f.mutex.Lock()
	acknowledgedKeys := slices.Clone(f.acknowledgedKeys)
	f.mutex.Unlock()
	var result store.Result
	waitUntil(f.t, "the final read to succeed", func() bool {
		var err error
		result, err = f.client.Run(store.Transaction{Then: []store.Operation{{Key: writtenKeys, End: store.GetPrefixEnd(writtenKeys)}}}, 5*time.Second)
		return err == nil
	})
	isStored := map[string]bool{}
	for _, entry := range result.Entries[0] {
		isStored[entry.Key] = true
	}
	lostKeys := slices.DeleteFunc(slices.Clone(acknowledgedKeys), func(key string) bool { return isStored[key] })
	if len(lostKeys) > 0 {
		f.t.Errorf("%d of %d acknowledged writes are lost, first %s", len(lostKeys), len(acknowledgedKeys), lostKeys[0])
	}
}

func getMemberStatus(process *devcluster.Process) member.Status {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, err := process.GetStatus(ctx)
	if err != nil {
		return member.Status{}
	}
	return *status.Store
}

// waitForAllVoters waits until every member votes and writes succeed, and returns the members, leader first.
func (f *storeFixture) waitForAllVoters() []*devcluster.Process {
	f.t.Helper()
	leaderIndex := -1
	waitUntil(f.t, "every member to vote", func() bool {
		for index, process := range f.members {
			status := getMemberStatus(process)
			if !status.IsReady || status.VoterCount != len(f.members) {
				return false
			}
			if status.IsLeader {
				leaderIndex = index
			}
		}
		return leaderIndex >= 0
	})
	f.waitForWrites()
	return slices.Concat(f.members[leaderIndex:], f.members[:leaderIndex])
}
