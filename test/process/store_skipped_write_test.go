package process

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/devcluster"
)

const comparedKey, comparedValue, writtenKey = "compared-key", "compared-value", "written-key"

// startStoreWithAlteredRecord flips a bit of comparedValue on one member's disk.
func startStoreWithAlteredRecord(t *testing.T) (runOnDamaged, runOnIntact func(store.Transaction, time.Duration) (store.Result, error)) {
	t.Helper()
	search := startRecoverySearch(t, 1)
	var revision int64
	waitUntil(t, "a write to succeed", func() bool {
		result, err := search.client.Run(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: comparedKey, Value: []byte(comparedValue)}}}, time.Second)
		revision = result.Revision
		return err == nil
	})
	search.waitForReplication(revision)
	var clients []func(store.Transaction, time.Duration) (store.Result, error)
	for _, member := range search.members[:2] {
		client, err := devcluster.OpenStoreMembers(member)
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, client.Close()) })
		clients = append(clients, client.Run)
	}

	path := filepath.Join(listGenerations(search.members[0])[0], databaseFiles)
	var content []byte
	waitUntil(t, "the database to have the record", func() bool {
		content, _ = os.ReadFile(path)
		return bytes.Contains(content, []byte(comparedValue))
	})
	for _, match := range regexp.MustCompile(comparedValue).FindAllIndex(content, -1) {
		flipBit(t, path, int64(match[0]+1)*8)
	}
	return clients[0], clients[1]
}

func TestMemberThatComparedAnAlteredRecordFailsNoConditionalRead(t *testing.T) {
	t.Parallel()
	runOnDamaged, _ := startStoreWithAlteredRecord(t)
	result, err := runOnDamaged(store.Transaction{
		If:   []store.Condition{{Key: comparedKey, Value: comparedValue}},
		Then: []store.Operation{{Kind: store.Get, Key: writtenKey}},
	}, 5*time.Second)
	if err == nil && !result.HasSucceeded {
		t.Fatalf("the damaged member answers that key %q lacks the value %q", comparedKey, comparedValue)
	}
}

func TestMemberThatComparedAnAlteredRecordServesNoOldValue(t *testing.T) {
	t.Parallel()
	runOnDamaged, runOnIntact := startStoreWithAlteredRecord(t)
	result, err := runOnIntact(store.Transaction{
		If:   []store.Condition{{Key: comparedKey, Value: comparedValue}},
		Then: []store.Operation{{Kind: store.Put, Key: writtenKey, Value: []byte("value")}},
	}, 5*time.Second)
	if err != nil || !result.HasSucceeded {
		t.Fatalf("the conditional write has result %+v and error %v, expected success", result, err)
	}
	result, err = runOnDamaged(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: writtenKey}}}, 5*time.Second)
	if err == nil && len(result.Entries[0]) == 0 {
		t.Fatalf("the damaged member answers that key %q is absent, after its write was acknowledged", writtenKey)
	}
}
