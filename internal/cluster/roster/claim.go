package roster

import (
	"cmp"
	"errors"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// ErrConflict is the result of a Claim or Restore whose header has changed since it was read.
var ErrConflict = errors.New("room header has changed")

// Claim makes owner the owner of the room, unless header has changed. Only a standby that
// ranked after it remains. It loads the roster, in the same transaction if its log is short, and does not retry.
func Claim(loop *eventloop.Loop, target store.Store, header Header, owner Grant, done func(*Writer, error)) {
	runUnlessBeingRestored(loop, target, header, incompleteTimeout, func(err error) { done(nil, err) }, func() { writeClaim(loop, target, header, owner, done) })
}

func writeClaim(loop *eventloop.Loop, target store.Store, header Header, owner Grant, done func(*Writer, error)) {
	claimed, isNew := header, !header.IsStored()
	claimed.IsIncomplete, claimed.Floors = false, Floors{}
	if isNew {
		// The earlier room's host may have had a later clock.
		claimed.CreationTime = max(loop.GetWallTime(), header.CreationTime+1)
	}
	claimed.Owner, claimed.Standby, claimed.SecondStandby = owner, Grant{}, Grant{}
	if owner == header.Standby {
		claimed.Standby = header.SecondStandby
	}
	claimed.recordDroppedHolders(header)
	claimed.addDroppedHolders(header, nil)
	claimed.Messages.IsTracked = header.Messages.IsTracked || header.MemberCount == 0
	claimed.LogTime = cmp.Or(header.getLogTime(), eventloop.Time(loop.GetWallTime()))
	claimed.LastEpoch, claimed.WriteTime = max(header.LastEpoch, owner.Epoch), loop.Now()
	claimed.encode()
	var messagePage []store.Entry
	var archived archivedJoins
	roomLoader := newLoader(loop, target, claimed, nil)
	roomLoader.done = func(stored Copy, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		buildWriter(loop, target, stored, func(writer *Writer) {
			writer.FirstMessagePage, writer.archivedJoins, writer.hasArchivedJoins = messagePage, archived, header.MemberCount == 0
			done(writer, nil)
		})
	}
	roomLoader.isExclusive = true
	// The media of a room's members may wait for the claim.
	transaction := store.Transaction{
		If: newHeaderCondition(header), Then: []store.Operation{claimed.newPut()}, IsUrgent: header.MemberCount > 0,
	}
	// A roster is deleted together with its header, so a room without one has only the Removals that an older program has left.
	if isNew {
		// header may be from a local read, so every floor is compared.
		transaction.If = append(transaction.If, header.newFloorCondition(),
			store.Condition{Key: schema.LossFloorKey, Revision: header.Floors.LostRevision},
			store.Condition{Key: schema.BackupFloorKey, Revision: header.Floors.BackupRevision})
		transaction.Then = append(transaction.Then, schema.NewPrefixOperation(store.Get, schema.GetRemovalPrefix(header.Room)))
	} else {
		transaction.Then = append(transaction.Then, roomLoader.newOperations()...)
	}
	rosterCount := len(transaction.Then)
	transaction.Then = append(transaction.Then, claimed.newFirstMessageReads()...)
	archiveIndex := len(transaction.Then)
	// A takeover's claim is urgent, and thousands can coincide.
	if header.MemberCount == 0 {
		transaction.Then = append(transaction.Then, newArchivedJoinsGet(header.Room))
	}
	target.Execute(transaction, func(result store.Result, err error) {
		if err == nil && result.HasSucceeded {
			archived, _ = parseArchivedJoins(slices.Concat(result.Entries[archiveIndex:]...))
		}
		switch {
		case err != nil:
			done(nil, err)
		case !result.HasSucceeded:
			done(nil, ErrConflict)
		case isNew:
			removals, removalsErr := parseRemovals(result.Entries[1])
			roomLoader.done(Copy{Header: claimed, Removals: removals}, removalsErr)
		default:
			messagePage = slices.Concat(result.Entries[rosterCount:archiveIndex]...)
			roomLoader.handlePage(result.Entries[1:rosterCount])
		}
	})
}
