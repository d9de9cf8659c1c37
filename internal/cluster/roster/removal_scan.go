package roster

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
)

// RoomLister reads rooms in pages of about headersPerPage keys. It remembers their density from one call to the next.
type RoomLister struct {
	Store store.Store
	// pageBucketCount is 0 while the density is unknown.
	pageBucketCount int
}

// ListRooms is ListHeaders that also reads, at the same instant as each room's header, the latest Expiry of its Removals.
// In data of an earlier format, Header.RemovalExpiry is 0, and the header can be absent.
// After an error, done gets the rooms that have been read.
func (l *RoomLister) ListRooms(firstBucket, endBucket int, done func(headers []Header, removalExpiries map[string]storeclock.Time, err error)) {
	var headers []Header
	var decodeErr error
	expiries := map[string]storeclock.Time{}
	var readPage func(start int)
	readPage = func(start int) {
		end := min(start+cmp.Or(l.pageBucketCount, firstPageBucketCount), endBucket)
		getRemovals := store.Operation{Kind: store.Get, Key: schema.GetRemovalBucketKey(start), End: schema.GetRemovalBucketKey(end)}
		l.Store.Execute(store.Transaction{Then: []store.Operation{newBucketsGet(start, end), getRemovals}}, func(result store.Result, err error) {
			if err != nil {
				l.pageBucketCount = 0
				done(headers, expiries, err)
				return
			}
			page, err := parseHeaders(result.Entries[0])
			headers, decodeErr = append(headers, page...), cmp.Or(decodeErr, err, addExpiries(expiries, result.Entries[1]))
			if end > start {
				l.pageBucketCount = getNextPageBucketCount(end-start, len(result.Entries[0])+len(result.Entries[1]))
			}
			if end < endBucket {
				readPage(end)
			} else {
				done(headers, expiries, decodeErr)
			}
		})
	}
	readPage(firstBucket)
}

// addExpiries raises each room's entry in expiries to those of its stored removals. It skips undecodable ones.
func addExpiries(expiries map[string]storeclock.Time, removals []store.Entry) (err error) {
	for _, entry := range removals {
		room, keyErr := schema.ParseRemovalRoom(entry.Key)
		removal, valueErr := parseRemoval(entry)
		if entryErr := cmp.Or(keyErr, valueErr); entryErr != nil {
			err = entryErr
		} else {
			expiries[room] = max(expiries[room], removal.Expiry)
		}
	}
	return err
}
