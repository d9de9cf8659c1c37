package roster

import (
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/media/profile"
)

// MaxOwnerReadCount leaves one operation for the caller's store.
const MaxOwnerReadCount = store.MaxOperations - 1

// ReadOwnerEpochs reads the epoch of the owner of up to MaxOwnerReadCount rooms, with one key for each. That of an absent
// room is 0. epochs lacks the rooms whose header is undecodable, and is empty if the read has failed.
func ReadOwnerEpochs(source store.Store, rooms []string, done func(epochs map[string]profile.Epoch)) {
	gets := make([]store.Operation, len(rooms))
	for index, room := range rooms {
		gets[index] = newHeaderGet(room)
	}
	source.Execute(store.Transaction{Then: gets}, func(result store.Result, err error) {
		if err != nil {
			done(nil)
			return
		}
		epochs := make(map[string]profile.Epoch, len(rooms))
		for index, room := range rooms {
			if header, err := parseHeader(result.Entries[index]); err == nil {
				epochs[room] = header.Owner.Epoch
			}
		}
		done(epochs)
	})
}
