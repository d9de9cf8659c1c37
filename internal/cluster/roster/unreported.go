package roster

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// roomsPerEnd leaves room for two operations of each room.
const roomsPerEnd = store.MaxOperations / 4

// ReportTarget is the store of a waiting generation. A room counts as reported if its header was written after StartRevision.
type ReportTarget struct {
	store.Store
	StartRevision int64
}

// EndUnreportedRooms raises the loss floor above known and every stored room. It then empties each room whose members
// no node has reported, since they may have left or been removed in the lost history. After an error it must be called again.
func EndUnreportedRooms(target ReportTarget, known Floor, wallTime time.Time, done func(error)) {
	var unreported []Header
	ScanHeaders(target, func(headers []Header) {
		for _, header := range headers {
			// The rooms that an earlier call has ended are at a floor already.
			if !header.hasLostEveryMember() {
				known = known.Merge(header.GetFloor())
			}
			if header.IsIncomplete || header.MemberCount > 0 && header.Revision < target.StartRevision {
				unreported = append(unreported, header)
			}
		}
	}, func(err error) {
		if err != nil {
			done(err)
			return
		}
		floor := known.AddLossMargin(wallTime)
		raiseLossFloor(target, floor, func(err error) {
			if err != nil {
				done(err)
				return
			}
			endRooms(target, unreported, floor, done)
		})
	})
}

func (h Header) hasLostEveryMember() bool {
	return h.Version != 0 && h.LostVersions == VersionRange{Until: h.Version}
}

func endRooms(target store.Store, headers []Header, floor Floor, done func(error)) {
	if len(headers) == 0 {
		done(nil)
		return
	}
	page := headers[:min(len(headers), roomsPerEnd)]
	var write store.Transaction
	for _, header := range page {
		// The revocations stay, and every earlier member ID counts as lost.
		ended := Header{
			Room: header.Room, Owner: Grant{Epoch: floor.Epoch}, LastEpoch: floor.Epoch, Version: floor.Version,
			LostVersions: VersionRange{Until: floor.Version}, WriteTime: header.WriteTime + 1, LogTime: header.LogTime,
			CreationTime: header.CreationTime, RemovalExpiry: header.RemovalExpiry, Messages: MessagePosition{IsTracked: true},
		}
		ended.encode()
		write.If = append(write.If, newHeaderCondition(header)...)
		write.Then = append(write.Then, ended.newPut(),
			schema.NewPrefixOperation(store.Delete, schema.GetRosterPrefix(header.Room)))
	}
	target.Execute(write, func(result store.Result, err error) {
		switch {
		case err != nil:
			done(err)
		case !result.HasSucceeded:
			done(ErrConflict)
		default:
			endRooms(target, headers[len(page):], floor, done)
		}
	})
}
