package backup

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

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

func TestRestoreCompletesAnInterruptedRestore(t *testing.T) {
	const keyCount = 3 * store.MaxOperations
	expected, target := saveToString(t, newExecutor(keyCount, "\x00\xff")), newExecutor(10, "\x00\xff")
	if count, err := Restore(target, strings.NewReader(expected), nil); err != nil || count != keyCount {
		t.Fatalf("restored %d keys, expected %d; error %v", count, keyCount, err)
	}
	if saveToString(t, target) != expected {
		t.Error("the restored store differs from the original")
	}
}

func TestRestoreKeepsTheRevisionsOfEqualKeys(t *testing.T) {
	target := newExecutor(5, "live")
	expected, _ := readEntries(target)
	if _, err := Restore(target, strings.NewReader(saveToString(t, target)), nil); err != nil {
		t.Fatal(err)
	}
	if actual, _ := readEntries(target); !reflect.DeepEqual(actual, expected) {
		t.Errorf("entries are %v, expected %v", actual, expected)
	}
}

func TestRefusedRestoreChangesNothing(t *testing.T) {
	saved := saveToString(t, newExecutor(5, "old"))
	for expectedText, content := range map[string]string{"not empty": saved, "not a complete backup": saved[:len(saved)/2], "format 2": `{"format":2}`} {
		target := newExecutor(2, "live")
		before := saveToString(t, target)
		if _, err := Restore(target, strings.NewReader(content), nil); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("expected an error with %q, actual %v", expectedText, err)
		}
		if saveToString(t, target) != before {
			t.Errorf("the refusal with %q has changed the store", expectedText)
		}
	}
}
