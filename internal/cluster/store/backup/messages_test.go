package backup

import (
	"testing"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

func TestBackupOmitsDataMessages(t *testing.T) {
	execute, expectedKey := newExecutor(0, ""), schema.GetRosterPrefix("messages")+"members/1"
	_, _ = execute(store.Transaction{Then: []store.Operation{schema.NewPut(expectedKey, 1), schema.NewPut(schema.GetRosterPrefix("messages")+"messages/1/1", 1)}})
	if actual, err := readEntries(execute); err != nil || len(actual) != 1 || actual[0].Key != expectedKey {
		t.Fatalf("entries are %v with error %v, expected only key %q", actual, err, expectedKey)
	}
}
