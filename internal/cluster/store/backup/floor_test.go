package backup

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// restoreFloor restores an archive of values into an empty store, and returns the backup floor.
func restoreFloor(t *testing.T, values map[string][]byte) roster.Floor {
	t.Helper()
	content, _ := json.Marshal(archive{Format: formatVersion, Values: values})
	target := newExecutor(0, "")
	_, err := Restore(func(transaction store.Transaction) (store.Result, error) {
		var keys []string
		for _, operation := range transaction.Then {
			if slices.Contains(keys, operation.Key) {
				t.Fatalf("a transaction has key %q twice, which etcd refuses", operation.Key)
			}
			keys = append(keys, operation.Key)
		}
		return target(transaction)
	}, strings.NewReader(string(content)))
	if err != nil {
		t.Fatal(err)
	}
	result, _ := target(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.BackupFloorKey}}})
	floor, err := schema.Decode[roster.Floor](result.Entries[0][0])
	if err != nil {
		t.Fatal(err)
	}
	return floor
}

func TestRestoreRaisesBackupFloorThatTheFileContains(t *testing.T) {
	saved := roster.Floor{Version: 1 << 31, Epoch: 300}
	actual := restoreFloor(t, map[string][]byte{schema.BackupFloorKey: schema.Encode(schema.BaseFormat, saved)})
	if actual.Version <= saved.Version || actual.Epoch <= saved.Epoch {
		t.Fatalf("floor is %+v, expected it above %+v", actual, saved)
	}
}

// restoreTwice restores one file at an interval of a minute. Its room's version is ahead of the clock.
func restoreTwice(t *testing.T) (first, second roster.Floor) {
	t.Helper()
	header := roster.Header{Room: "call", Version: 1 << 30, CreationTime: eventloop.WallTime(time.Now().UnixNano())}
	values := map[string][]byte{schema.GetHeaderKey(header.Room): schema.Encode(schema.BaseFormat, header)}
	first = restoreFloor(t, values)
	time.Sleep(time.Minute)
	return first, restoreFloor(t, values)
}

func TestSecondRestoreOfOneFileSkipsMoreVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if first, second := restoreTwice(t); second.Version != first.Version+4*60 {
			t.Fatalf("floors have versions %d and %d, expected 4 more for each second", first.Version, second.Version)
		}
	})
}
