package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/curvato/steadycall/internal/cluster/roster"
)

// newHistory returns the History of a new directory. A warning fails the test.
func newHistory(t *testing.T) *History {
	t.Helper()
	history := &History{BackupPath: filepath.Join(t.TempDir(), "backup.json"), HandleWarning: func(err error) { t.Error(err) }}
	if err := os.WriteFile(history.BackupPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	return history
}

func TestRestoreFromADeviceWarnsAndContinues(t *testing.T) {
	var warnings []error
	floor := restoreFloor(t, map[string][]byte{}, &History{BackupPath: os.DevNull, HandleWarning: func(err error) { warnings = append(warnings, err) }})
	if floor.Epoch == 0 || len(warnings) != 1 {
		t.Fatalf("the floor is %+v and the warnings are %v, expected a margin and one warning", floor, warnings)
	}
}

func TestDamagedHistoryStopsTheRestoreBeforeItsFirstWrite(t *testing.T) {
	history, target := newHistory(t), newExecutor(0, "")
	if err := os.WriteFile(filepath.Join(filepath.Dir(history.BackupPath), historyName), []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Restore(target, strings.NewReader(saveToString(t, newExecutor(3, "value"))), history)
	if entries, _ := readEntries(target); err == nil || !strings.Contains(err.Error(), historyName) || len(entries) != 0 {
		t.Fatalf("the error is %v and the store has %d keys, expected the name %s and no key", err, len(entries), historyName)
	}
}

func TestHistoryRaisesNoFloorBeyondItsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := newHistory(t)
		if err := writeHistory(filepath.Join(filepath.Dir(history.BackupPath), historyName), roster.Floor{Version: 1 << 40, Epoch: 1 << 17}); err != nil {
			t.Fatal(err)
		}
		if floor := restoreFloor(t, map[string][]byte{}, history); floor.Version != 1<<31 || floor.Epoch != 256 {
			t.Fatalf("the floor is %+v, expected version 2^31 and epoch 256", floor)
		}
	})
}
