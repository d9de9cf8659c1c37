package roster

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
)

// ListRooms is ListHeaders that also reads, at the same instant, the latest Expiry of each room's Removals.
// In data of an earlier format, Header.RemovalExpiry is 0, and the header can be absent.
func ListRooms(source store.Store, firstBucket, endBucket int, done func(headers []Header, removalExpiries map[string]storeclock.Time, err error)) {
	getRemovals := store.Operation{Kind: store.Get, Key: schema.GetRemovalBucketKey(firstBucket), End: schema.GetRemovalBucketKey(endBucket)}
	source.Execute(store.Transaction{Then: []store.Operation{newBucketsGet(firstBucket, endBucket), getRemovals}}, func(result store.Result, err error) {
		if err != nil {
			done(nil, nil, err)
			return
		}
		headers, err := parseHeaders(result.Entries[0])
		expiries := map[string]storeclock.Time{}
		for _, entry := range result.Entries[1] {
			room, keyErr := schema.ParseRemovalRoom(entry.Key)
			removal, valueErr := parseRemoval(entry)
			if entryErr := cmp.Or(keyErr, valueErr); entryErr != nil {
				err = entryErr
			} else {
				expiries[room] = max(expiries[room], removal.Expiry)
			}
		}
		done(headers, expiries, err)
	})
}
