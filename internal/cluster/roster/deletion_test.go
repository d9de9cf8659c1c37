package roster

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestDeletionProvesNothingOfAnotherRoomFromBeforeALoss(t *testing.T) {
	firstLoss, secondLoss := Floor{Version: 1000, CreationTime: 10}, Floor{Version: 2000, CreationTime: 30}
	bucket := bucketFloor{Floor: Floor{Version: 5}}
	for _, deleted := range []Header{
		{Room: "restored", Version: 50, CreationTime: 9, Floors: Floors{Lost: firstLoss}},
		{Room: "skipped", Version: 1001, CreationTime: 8, Floors: Floors{Lost: firstLoss}},
		{Room: "later", Version: 1002, CreationTime: 20, Floors: Floors{Lost: firstLoss}},
		{Room: "latest", Version: 2002, CreationTime: 40, Floors: Floors{Lost: secondLoss}},
	} {
		bucket.addDeletion(deleted)
	}
	for _, test := range []struct {
		room    string
		version uint64
		isLost  bool
	}{
		{"earlier", 5, false}, {"restored", 50, false}, {"skipped", 7, false}, {"later", 1002, false}, {"latest", 2002, false},
		{"awaited", 6, true}, {"awaited", 1003, true}, {"awaited", 2003, true},
	} {
		absent := Header{Room: test.room, Floors: Floors{Deleted: bucket.Floor, Lost: secondLoss, Losses: bucket.Losses}}
		evidence := Evidence{MemberID: protocol.MemberID(test.version)}
		if isLost, isBehind := (Header{Version: test.version}).IsLostFrom(absent), absent.IsBehind(evidence); isLost != test.isLost || isBehind != test.isLost {
			t.Errorf("room %q at version %d: IsLostFrom is %t and IsBehind %t, expected %t", test.room, test.version, isLost, isBehind, test.isLost)
		}
		if absent.SkipUsedNumbers(evidence, time.Time{}); absent.Version < max(test.version, bucket.Version) {
			t.Errorf("room %q continues at version %d, expected at least %d", test.room, absent.Version, max(test.version, bucket.Version))
		}
	}
}
