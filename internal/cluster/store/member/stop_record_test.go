package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

func TestStopRecordFitsNoShorterDamagedOrFurtherLog(t *testing.T) {
	d := &disk{directory: t.TempDir()}
	for _, name := range []string{"first", "second"} {
		requireNoError(t, os.Mkdir(filepath.Join(d.directory, name), 0o700))
	}
	stopped := recovery.Log{Name: "first", Position: recovery.Position{Term: 2, Index: 9}}
	record, err := d.encodeStopRecord(recovery.Disk{Logs: []recovery.Log{stopped}})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(d.directory, stopRecordName), record, 0o600))
	shorter, damaged, further := stopped, stopped, stopped
	shorter.Position.Index, damaged.IsDamaged, further.Name = 8, true, "second"
	for index, logs := range [][]recovery.Log{{stopped}, {shorter}, {damaged}, {stopped, further}, nil} {
		if actual := d.hasStopRecord(recovery.Disk{Logs: logs}); actual != (index == 0) {
			t.Errorf("hasStopRecord of %+v is %t, expected %t", logs, actual, index == 0)
		}
	}
}
