package roster

import (
	"cmp"
	"slices"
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
	// Address is that of the node that reports.
	Address string
	// IncompletePuts are added to each transaction that writes an incomplete header.
	IncompletePuts []store.Operation
}

// EndUnprovenRooms raises the loss floor above known and every stored room. It then empties each room whose members
// may have left in the lost history: no node has reported them, or one of tombstones, which is by room, supersedes the
// latest report. It changes nothing if mayBeRestoring holds for the headers that this generation has left incomplete.
// After an error it must be called again.
func EndUnprovenRooms(
	target ReportTarget, tombstones map[string][]Tombstone, known Floor, wallTime time.Time,
	mayBeRestoring func(incomplete []Header) bool, done func(error),
) {
	var unproven, incomplete []Header
	var tombstonePuts []store.Operation
	ScanHeaders(target, func(headers []Header) {
		for _, header := range headers {
			// The rooms that an earlier call has ended are at a floor already.
			if !header.hasLostEveryMember() {
				known = known.Merge(header.GetFloor())
			}
			isSuperseded := slices.ContainsFunc(tombstones[header.Room], func(t Tombstone) bool { return t.Supersedes(header) })
			isUnreported := header.MemberCount > 0 && header.Revision < target.StartRevision
			if header.IsIncomplete && header.Revision >= target.StartRevision {
				incomplete = append(incomplete, header)
			}
			if isSuperseded || isUnreported || header.IsIncomplete {
				unproven = append(unproven, header)
				tombstonePuts = append(tombstonePuts, header.listFinalTombstonePuts(!isUnreported)...)
			}
		}
	}, func(err error) {
		if err != nil || mayBeRestoring(incomplete) {
			done(cmp.Or(err, ErrIncomplete))
			return
		}
		floor := known.AddLossMargin(wallTime)
		raiseLossFloor(target, floor, func(err error) {
			if err != nil {
				done(err)
				return
			}
			executeInPages(target, tombstonePuts, done, func() { endRooms(target, unproven, floor, done) })
		})
	})
}

// listFinalTombstonePuts supersedes every Copy of a room that ends at h, in case of another loss.
// A holder has none unless isReported.
func (h Header) listFinalTombstonePuts(isReported bool) []store.Operation {
	ended := Header{Room: h.Room, CreationTime: h.CreationTime, Version: h.Version + 1, DroppedHolders: h.DroppedHolders}
	if isReported {
		ended.addDroppedHolders(h, nil)
	}
	return ended.listTombstonePuts()
}

func executeInPages(target store.Store, operations []store.Operation, fail func(error), done func()) {
	if len(operations) == 0 {
		done()
		return
	}
	page := operations[:min(len(operations), store.MaxOperations)]
	target.Execute(store.Transaction{Then: page}, func(result store.Result, err error) {
		if err != nil || !result.HasSucceeded {
			fail(cmp.Or(err, ErrConflict))
			return
		}
		executeInPages(target, operations[len(page):], fail, done)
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
