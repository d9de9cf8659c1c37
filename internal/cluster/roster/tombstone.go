package roster

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Tombstone proves that Room has reached Version, so that no earlier Copy is its latest state.
// It is stored for as long as the node at Address may have such a Copy. Its key holds every field.
type Tombstone struct {
	Address, Room string
	CreationTime  eventloop.WallTime
	Version       uint64
}

func (h Header) newTombstone(address string) Tombstone {
	return Tombstone{Address: address, Room: h.Room, CreationTime: h.CreationTime, Version: h.Version}
}

// Supersedes reports whether header, which is of t.Room, has members from before t.Version.
// A room that was created while nobody knew of a loss of the store can have lower versions than its predecessor.
func (t Tombstone) Supersedes(header Header) bool {
	return header.MemberCount > 0 && header.Version < t.Version && header.CreationTime <= t.CreationTime
}

// GetKey returns the key that ParseTombstone takes.
func (t Tombstone) GetKey() string {
	return fmt.Sprintf("%s%s/%d/%d",
		schema.GetTombstonePrefix(t.Address), url.PathEscape(t.Room), int64(t.CreationTime), t.Version)
}

// NewTombstonePut returns the operation that stores the Tombstone with key.
func NewTombstonePut(key string) store.Operation { return schema.NewPut(key, struct{}{}) }

// ParseTombstone decodes a key under schema.TombstonePrefix.
func ParseTombstone(key string) (Tombstone, error) {
	if fields := strings.Split(strings.TrimPrefix(key, schema.TombstonePrefix), "/"); len(fields) == 5 {
		address, addressErr := url.PathUnescape(fields[1])
		room, roomErr := url.PathUnescape(fields[2])
		creationTime, timeErr := strconv.ParseInt(fields[3], 10, 64)
		version, versionErr := strconv.ParseUint(fields[4], 10, 64)
		if addressErr == nil && roomErr == nil && timeErr == nil && versionErr == nil {
			return Tombstone{address, room, eventloop.WallTime(creationTime), version}, nil
		}
	}
	return Tombstone{}, fmt.Errorf("key %q is not that of a tombstone", key)
}
