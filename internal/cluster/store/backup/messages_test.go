package backup

import (
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
)

func TestBackupOmitsDataMessages(t *testing.T) {
	execute, expectedKey := newExecutor(0, ""), schema.GetRosterPrefix("messages")+"members/1"
	_, _ = execute(store.Transaction{Then: []store.Operation{schema.NewPut(expectedKey, 1), schema.NewPut(schema.GetRosterPrefix("messages")+"messages/1/1", 1)}})
	if actual, err := readEntries(execute); err != nil || len(actual) != 1 || actual[0].Key != expectedKey {
		t.Fatalf("entries are %v with error %v, expected only key %q", actual, err, expectedKey)
	}
}

// putRoom stores a room whose header and member key both have version, and messageBytes of data messages.
func putRoom(database *memstore.Database, room string, version, messageBytes uint64) {
	header := roster.Header{Room: room, Version: version, Messages: roster.MessagePosition{IsTracked: true, EndOffset: messageBytes}}
	database.Apply(store.Transaction{Then: []store.Operation{
		schema.NewPut(schema.GetHeaderKey(room), header),
		schema.NewPut(schema.GetRosterPrefix(room)+"log/1", version),
		schema.NewPut(schema.GetRosterPrefix(room)+"members/1", version),
		{Kind: store.Put, Key: roster.GetMessageEntryKey(room, 0), Value: make([]byte, messageBytes)},
	}})
}

func TestBackupReadsOneRevisionWithoutItsDataMessages(t *testing.T) {
	const roomCount = 300
	database := memstore.New()
	for index := range roomCount {
		putRoom(database, fmt.Sprint("room-", index), 1, 20_000)
	}
	var mutex sync.Mutex
	readBytes, version := 0, uint64(1)
	expected, _ := readEntries(func(transaction store.Transaction) (store.Result, error) {
		mutex.Lock()
		defer mutex.Unlock()
		return database.Apply(transaction), nil
	})
	actual, err := readEntries(func(transaction store.Transaction) (store.Result, error) {
		mutex.Lock()
		defer mutex.Unlock()
		result := database.Apply(transaction)
		for _, entry := range slices.Concat(result.Entries...) {
			readBytes += len(entry.Value)
		}
		version++
		putRoom(database, "room-7", version, 20_000)
		putRoom(database, "added", version, 0)
		database.Apply(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Delete, schema.GetRosterPrefix("room-99"))}})
		return result, nil
	})
	if err != nil || len(actual) != 3*roomCount || !reflect.DeepEqual(actual, expected) {
		t.Errorf("%d entries with error %v, expected the %d from before the concurrent writes", len(actual), err, 3*roomCount)
	}
	if readBytes > roomCount*1000 {
		t.Errorf("the backup read %d bytes, expected at most 1000 for each room", readBytes)
	}
}

func TestBackupRepeatsAReadDuringAnElection(t *testing.T) {
	for outage, isSaved := range map[time.Duration]bool{2 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			execute, endTime := newExecutor(3, "value"), time.Now().Add(outage)
			keyCount, err := Save(func(transaction store.Transaction) (store.Result, error) {
				if time.Now().Before(endTime) {
					return store.Result{}, store.ErrUnknownOutcome
				}
				return execute(transaction)
			}, io.Discard)
			if (err == nil && keyCount == 3) != isSaved {
				t.Errorf("outage of %s: %d keys with error %v, expected success %t", outage, keyCount, err, isSaved)
			}
		})
	}
}
