package roster

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestClaimOfARestoredRoomMarksItsMembers(t *testing.T) {
	for backupVersion, expected := range map[uint64]protocol.MemberID{1000: 7, 5: 0} {
		header := Header{Room: "standup", Version: 7, MemberCount: 2, Encoded: "stored", Floors: Floors{Backup: Floor{Version: backupVersion}}}
		if header.SkipUsedNumbers(Evidence{}, time.Now()); header.LastBackupID != expected {
			t.Errorf("with a backup floor of %d: LastBackupID is %d, expected %d", backupVersion, header.LastBackupID, expected)
		}
	}
}
