package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// restoreNewerAndOlder restores an older backup, saves a newer one after backupDelay, and then restores the newer and the older one.
func restoreNewerAndOlder(t *testing.T, backupDelay time.Duration) {
	t.Helper()
	newBackup := func(version uint64) map[string][]byte {
		header := roster.Header{Room: "call", Version: version, CreationTime: eventloop.WallTime(time.Now().UnixNano())}
		return map[string][]byte{schema.GetHeaderKey(header.Room): schema.Encode(schema.BaseFormat, header)}
	}
	time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)))
	older := newBackup(10)
	firstFloor := restoreFloor(t, older)
	time.Sleep(backupDelay)
	newerFloor := restoreFloor(t, newBackup(firstFloor.Version+10))
	time.Sleep(time.Minute)
	if olderFloor := restoreFloor(t, older); olderFloor.Version <= newerFloor.Version {
		t.Errorf("the older backup's floor has version %d, expected over %d", olderFloor.Version, newerFloor.Version)
	}
}

func TestOlderBackupContinuesAboveNewerOneFromADayAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { restoreNewerAndOlder(t, 24*time.Hour) })
}
