package roster

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// ListRooms is ListHeaders that also reads, at the same instant, the latest ExpiryMillis of each room's Removals.
// An older program drops Header.RemovalExpiryMillis, or deletes the header.
func ListRooms(source store.Store, firstBucket, endBucket int, done func(headers []Header, removalExpiries map[string]int64, err error)) {
	getRemovals := store.Operation{Kind: store.Get, Key: schema.GetRemovalBucketKey(firstBucket), End: schema.GetRemovalBucketKey(endBucket)}
	source.Execute(store.Transaction{Then: []store.Operation{newBucketsGet(firstBucket, endBucket), getRemovals}}, func(result store.Result, err error) {
		if err != nil {
			done(nil, nil, err)
			return
		}
		headers, err := parseHeaders(result.Entries[0])
		expiries := map[string]int64{}
		for _, entry := range result.Entries[1] {
			room, keyErr := schema.ParseRemovalRoom(entry.Key)
			removal, valueErr := schema.Decode[Removal](entry)
			if entryErr := cmp.Or(keyErr, valueErr); entryErr != nil {
				err = entryErr
			} else {
				expiries[room] = max(expiries[room], removal.ExpiryMillis)
			}
		}
		done(headers, expiries, err)
	})
}
