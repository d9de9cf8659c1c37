package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
)

func newExecutor(keyCount int, value string) Executor {
	database := memstore.New()
	for index := range keyCount {
		database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: fmt.Sprint(keyPrefix, index), Value: []byte(value)}}})
	}
	return func(transaction store.Transaction) (store.Result, error) { return database.Apply(transaction), nil }
}

func saveToString(t *testing.T, execute Executor) string {
	t.Helper()
	var output bytes.Buffer
	if _, err := Save(execute, &output); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

// readData returns the saved entries, without the generation.
func readData(execute Executor) []store.Entry {
	entries, _ := readEntries(execute)
	return slices.DeleteFunc(entries, func(entry store.Entry) bool { return entry.Key == schema.GenerationKey })
}

func readValues(execute Executor) map[string]string {
	values := map[string]string{}
	for _, entry := range readData(execute) {
		values[entry.Key] = string(entry.Value)
	}
	return values
}

func readGeneration(t *testing.T, execute Executor) generation.Record {
	t.Helper()
	stored, err := readSnapshot(execute)
	record, decodeErr := generation.DecodeRecord(stored.listEntries(schema.GenerationKey))
	if err != nil || decodeErr != nil {
		t.Fatal(err, decodeErr)
	}
	return record
}

func TestEachRestoreStartsAGeneration(t *testing.T) {
	content, previousID := saveToString(t, newExecutor(5, "value")), generation.FirstID
	seenIDs := []string{previousID}
	for index := range 4 {
		target, startTime := newExecutor(0, ""), time.Now()
		if _, err := Restore(target, strings.NewReader(content)); err != nil {
			t.Fatal(err)
		}
		record := readGeneration(t, target)
		if slices.Contains(seenIDs, record.ID) || record.IsWaiting || !record.Replaces(previousID) || record.MinIssueMillis < startTime.UnixMilli() {
			t.Fatalf("restore %d has the generation %+v, expected a new open one after %q that refuses earlier tokens", index, record, previousID)
		}
		// Each file is restored twice.
		if seenIDs = append(seenIDs, record.ID); index%2 == 1 {
			content, previousID = saveToString(t, target), record.ID
		}
	}
}

func TestInterruptedRestoreLeavesNoOpenGeneration(t *testing.T) {
	synctest.Test(t, checkInterruptedRestore)
}

func checkInterruptedRestore(t *testing.T) {
	source := newExecutor(2*store.MaxOperations, "value")
	content := saveToString(t, source)
	for failureIndex, isInterrupted := 0, true; isInterrupted; failureIndex++ {
		target, transactionCount := newExecutor(0, ""), 0
		_, err := Restore(func(transaction store.Transaction) (store.Result, error) {
			if transactionCount++; transactionCount > failureIndex {
				return store.Result{}, store.ErrUnknownOutcome
			}
			return target(transaction)
		}, strings.NewReader(content))
		if isInterrupted = err != nil; isInterrupted && len(readData(target)) > 0 && !readGeneration(t, target).IsWaiting {
			t.Fatalf("the generation does not wait after a failure of transaction %d", failureIndex)
		}
		_, err = Restore(target, strings.NewReader(content))
		if err != nil || readGeneration(t, target).IsWaiting || !reflect.DeepEqual(readValues(target), readValues(source)) {
			t.Fatalf("the repetition after a failure of transaction %d is incomplete, with error %v", failureIndex, err)
		}
	}
}

func TestRestoreCompletesAnInterruptedRestore(t *testing.T) {
	const keyCount = 3 * store.MaxOperations
	content, target := saveToString(t, newExecutor(keyCount, "\x00\xff")), newExecutor(10, "\x00\xff")
	if count, err := Restore(target, strings.NewReader(content)); err != nil || count != keyCount {
		t.Fatalf("restored %d keys, expected %d; error %v", count, keyCount, err)
	}
	if actual, expected := readValues(target), readValues(newExecutor(keyCount, "\x00\xff")); !reflect.DeepEqual(actual, expected) {
		t.Error("the restored store differs from the original")
	}
}

func TestRestoreKeepsTheRevisionsOfEqualKeys(t *testing.T) {
	target := newExecutor(5, "live")
	expected, _ := readEntries(target)
	if _, err := Restore(target, strings.NewReader(saveToString(t, target))); err != nil {
		t.Fatal(err)
	}
	if actual := readData(target); !reflect.DeepEqual(actual, expected) {
		t.Errorf("entries are %v, expected %v", actual, expected)
	}
}

func TestRefusedRestoreChangesNothing(t *testing.T) {
	saved := saveToString(t, newExecutor(5, "old"))
	for expectedText, content := range map[string]string{"not empty": saved, "not a complete backup": saved[:len(saved)/2], "format 2": `{"format":2}`} {
		target := newExecutor(2, "live")
		before := saveToString(t, target)
		if _, err := Restore(target, strings.NewReader(content)); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("expected an error with %q, actual %v", expectedText, err)
		}
		if saveToString(t, target) != before {
			t.Errorf("the refusal with %q has changed the store", expectedText)
		}
	}
}

func TestBackupOfAnEarlierReleaseRestoresNoNode(t *testing.T) {
	header := schema.Encode(schema.BaseFormat, roster.Header{Room: "call"})
	content, _ := json.Marshal(archive{Format: formatVersion, Values: map[string][]byte{
		schema.GetHeaderKey("call"): header, schema.GetNodeKey("a"): header, schema.GetRingKey("a"): header,
		schema.WaitingGenerationKey: schema.Encode(schema.BaseFormat, 1),
	}})
	target := newExecutor(0, "")
	if _, err := Restore(target, bytes.NewReader(content)); err != nil {
		t.Fatal(err)
	}
	stored, _ := readSnapshot(target)
	var actual []string
	for _, entry := range stored.entries {
		actual = append(actual, entry.Key)
	}
	if expected := []string{schema.BackupFloorKey, schema.GenerationKey, schema.GetHeaderKey("call")}; !slices.Equal(actual, expected) {
		t.Errorf("the restored keys are %q, expected %q", actual, expected)
	}
}
