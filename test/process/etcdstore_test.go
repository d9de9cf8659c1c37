package process

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/devcluster"
)

// The simulator's results carry over to production only if its store behaves like etcd.
func TestEtcdAgreesWithMemoryStore(t *testing.T) {
	t.Parallel()
	client, err := startCluster(t, devcluster.Options{StoreCount: 1}).OpenStore()
	requireNoError(t, err)
	defer client.Close()
	model, random := memstore.New(), rand.New(rand.NewPCG(1, 2))
	revisions := map[string]int64{}
	drawOperations := func() (operations []store.Operation) {
		for _, group := range random.Perm(3)[:1+random.IntN(3)] {
			prefix := fmt.Sprintf("group-%d/", group)
			operation := store.Operation{Kind: store.OperationKind(random.IntN(3)), Key: fmt.Sprint(prefix, random.IntN(2))}
			if operation.Kind == store.Put {
				operation.Value = fmt.Append(nil, random.Int())
			} else if random.IntN(2) == 0 {
				operation.Key, operation.End = prefix, store.GetPrefixEnd(prefix)
			}
			operations = append(operations, operation)
		}
		return operations
	}
	first, err := client.Run(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: "group-0/0"}}}, waitTimeout)
	requireNoError(t, err)
	model.ID = first.StoreID
	for index := range 500 {
		key := fmt.Sprintf("group-%d/%d", random.IntN(3), random.IntN(2))
		transaction := store.Transaction{If: []store.Condition{{Key: key, Revision: revisions[key]}}, Then: drawOperations(), Else: drawOperations()}
		expected := model.Apply(transaction)
		actual, err := client.Run(transaction, waitTimeout)
		requireNoError(t, err)
		if fmt.Sprint(actual) != fmt.Sprint(expected) || actual.StoreID == 0 {
			t.Fatalf("transaction %d, %+v: memory store %+v, etcd %+v", index, transaction, expected, actual)
		}
		for _, entries := range actual.Entries {
			for _, entry := range entries {
				revisions[entry.Key] = entry.Revision
			}
		}
	}
}

// Members batch the transactions of different clients. Of those that compare one revision, only one may succeed.
func TestConcurrentClientsLoseNoIncrement(t *testing.T) {
	t.Parallel()
	const clientCount, keyCount, incrementCount = 24, 6, 10
	cluster := startCluster(t, devcluster.Options{StoreCount: 1})
	var clients sync.WaitGroup
	var values sync.Map
	for index := range clientCount {
		client, err := cluster.OpenStore()
		requireNoError(t, err)
		defer client.Close()
		clients.Go(func() {
			seen := store.Entry{Key: fmt.Sprint("counter/", index%keyCount)}
			for successCount := 0; successCount < incrementCount; {
				next := append(slices.Clone(seen.Value), '+')
				result, err := client.Run(store.Transaction{
					If:   []store.Condition{{Key: seen.Key, Revision: seen.Revision}},
					Then: []store.Operation{{Kind: store.Put, Key: seen.Key, Value: next}}, Else: []store.Operation{{Kind: store.Get, Key: seen.Key}},
				}, waitTimeout)
				switch {
				case err != nil:
					t.Error(err)
					return
				case result.HasSucceeded:
					if _, isRepeated := values.LoadOrStore(seen.Key+string(next), true); isRepeated {
						t.Errorf("two clients raised %s to %d", seen.Key, len(next))
					}
					seen.Value, seen.Revision = next, result.Revision
					successCount++
				default:
					seen = result.Entries[0][0]
				}
			}
		})
	}
	clients.Wait()
}

func TestWatchFollowsChangesThroughPausesAndPowerLoss(t *testing.T) {
	t.Parallel()
	fixture := startStoreFixture(t, 3)
	var mutex sync.Mutex
	watched := map[string]bool{}
	defer fixture.client.Watch("watched/", func(event store.WatchEvent) {
		mutex.Lock()
		defer mutex.Unlock()
		if event.IsSnapshot {
			clear(watched)
		}
		for _, entry := range event.Updated {
			watched[entry.Key] = true
		}
		for _, key := range event.Deleted {
			delete(watched, key)
		}
	})()
	previousKey := "watched/none"
	replaceKey := func(key string) {
		// An attempt that a paused member holds may commit much later. The marker makes it change nothing then.
		marker := "done/" + key
		transaction := store.Transaction{
			If:   []store.Condition{{Key: marker}},
			Then: []store.Operation{{Kind: store.Delete, Key: previousKey}, {Kind: store.Put, Key: key}, {Kind: store.Put, Key: marker}},
		}
		previousKey = key
		waitUntil(t, "a write of "+key, func() bool {
			_, err := fixture.client.Run(transaction, writeTimeout)
			return err == nil
		})
		waitUntil(t, "the watch to hold only "+key, func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return maps.Equal(watched, map[string]bool{key: true})
		})
	}
	for _, paused := range fixture.members {
		paused.Pause()
		replaceKey("watched/" + paused.Name)
		paused.Resume()
	}
	devcluster.KillAll(fixture.members...)
	restartProcesses(t, fixture.members...)
	replaceKey("watched/restarted")
}
