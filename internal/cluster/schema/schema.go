// Package schema defines the keys of the store and the encoding of its values.
package schema

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/url"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/store"
)

// Every value carries the earliest format version that can read it. A version is
// added only with a change that older programs must not read, and not for a new field.
const (
	BaseFormat = 1
	// HeaderFormat is that of a room's header. In format 1 a room's member keys were current, and since
	// format 2 they lag behind its log. Format 3 excludes the writers that confirm a request without a commit,
	// and format 4 those that do not store a meeting's end and restrictions.
	HeaderFormat = 4
	// FirstCommittingFormat is the earliest of a header whose writers commit each request that they confirm.
	FirstCommittingFormat = 3
	// LatestFormat is the highest that this program reads. The generation's record has it, so that no earlier program uses the store.
	LatestFormat = HeaderFormat
)

// The prefixes of the key space. Names are percent-encoded, so that none can
// reach another's keys.
const (
	NodePrefix    = "/steadycall/nodes/"
	RingPrefix    = "/steadycall/ring/"
	RenewalPrefix = "/steadycall/renewals/"
	HeaderPrefix  = "/steadycall/rooms/"
	RosterPrefix  = "/steadycall/rosters/"
	// RemovalPrefix is outside RosterPrefix, which an older program deletes with an ended room.
	RemovalPrefix = "/steadycall/removals/"
	// TombstonePrefix is ordered by the ring position of the node that each key concerns.
	TombstonePrefix = "/steadycall/tombstones/"
)

// DataKeyPrefix has, under the ID of a node's key for data messages, the earlier keys that it has encrypted.
const DataKeyPrefix = "/steadycall/data-keys/"

// ClockKey holds the time of the store clock. It is absent until a gateway first advances it.
const ClockKey = "/steadycall/clock"

// ProbeKey is never written. It lies among the keys that an external cluster must let its client read.
const ProbeKey = "/steadycall/probe"

// GenerationKey holds the record of the store's generation. It is absent until the first process starts.
const GenerationKey = "/steadycall/generation"

// WaitingGenerationKey holds the ID of that generation until it opens.
const WaitingGenerationKey = "/steadycall/restoration"

// The floors bound the versions and epochs of earlier rooms. LossFloorKey is absent before the
// first loss of the store, and BackupFloorKey before the first restore of a backup.
const (
	FloorPrefix    = "/steadycall/floors/"
	LossFloorKey   = FloorPrefix + "loss"
	BackupFloorKey = FloorPrefix + "backup"
)

// BackupRequestPrefix has one key for each backup in progress. A gateway changes its value from false to true if the store is complete.
const BackupRequestPrefix = "/steadycall/backups/"

// BucketCount is the number of hash buckets that divide the room headers, so
// that a scan can be paged and shared between nodes.
const BucketCount = 1 << 12

// GetNodeKey returns the key of the node with the given cluster address.
func GetNodeKey(address string) string { return NodePrefix + url.PathEscape(address) }

// GetRenewalKey returns the key that a node keeps rewriting while a partition may hide it from other nodes.
func GetRenewalKey(address string) string { return RenewalPrefix + url.PathEscape(address) }

// MaxCellDepth is the number of bits of a node's ring position that its ring key spells out.
const MaxCellDepth = 16

// HashAddress returns the position on the hash ring of the node with the given cluster address.
func HashAddress(address string) uint64 {
	digest := sha256.Sum256([]byte(address))
	return binary.BigEndian.Uint64(digest[:])
}

// GetCellPrefix returns the prefix of the ring keys whose positions share their first depth bits with that of address.
func GetCellPrefix(address string, depth int) string {
	return RingPrefix + formatCell(address, depth)
}

func formatCell(address string, depth int) string {
	return fmt.Sprintf("%064b", HashAddress(address))[:depth]
}

// GetTombstoneCellPrefix is GetCellPrefix for the tombstones.
func GetTombstoneCellPrefix(address string, depth int) string {
	return TombstonePrefix + formatCell(address, depth)
}

// GetTombstonePrefix returns the prefix of the tombstones of the node with the given cluster address.
func GetTombstonePrefix(address string) string {
	return GetTombstoneCellPrefix(address, MaxCellDepth) + "/" + url.PathEscape(address) + "/"
}

// GetRingKey returns the key of the copy of a node's record that is ordered by ring position.
func GetRingKey(address string) string {
	return GetCellPrefix(address, MaxCellDepth) + "/" + url.PathEscape(address)
}

// GetBucketKey returns the first key of a bucket; for BucketCount, the end of the last.
func GetBucketKey(bucket int) string { return fmt.Sprintf("%s%04x/", HeaderPrefix, bucket) }

// GetHeaderKey returns the key of a room's header.
func GetHeaderKey(room string) string {
	return GetBucketKey(getBucket(room)) + url.PathEscape(room)
}

// GetFloorKey returns the key of the floor of the deleted rooms in a room's bucket.
func GetFloorKey(room string) string { return fmt.Sprintf("%s%04x", FloorPrefix, getBucket(room)) }

// GetArchivedJoinsKey returns the key of the latest joins of the deleted rooms in a room's bucket.
func GetArchivedJoinsKey(room string) string {
	return fmt.Sprintf("/steadycall/archived-joins/%04x", getBucket(room))
}

func getBucket(room string) int { return int(crc32.ChecksumIEEE([]byte(room)) % BucketCount) }

// GetRosterPrefix returns the prefix of a room's members and change log.
func GetRosterPrefix(room string) string { return RosterPrefix + url.PathEscape(room) + "/" }

// GetRemovalBucketKey is GetBucketKey for the removals.
func GetRemovalBucketKey(bucket int) string { return fmt.Sprintf("%s%04x/", RemovalPrefix, bucket) }

// GetRemovalPrefix returns the prefix of a room's removals.
func GetRemovalPrefix(room string) string {
	return GetRemovalBucketKey(getBucket(room)) + url.PathEscape(room) + "/"
}

// ParseRemovalRoom returns the room of a key that is GetRemovalPrefix and one more segment.
func ParseRemovalRoom(key string) (string, error) {
	_, afterBucket, _ := strings.Cut(strings.TrimPrefix(key, RemovalPrefix), "/")
	room, _, _ := strings.Cut(afterBucket, "/")
	return url.PathUnescape(room)
}

// NewPrefixOperation returns a Get or Delete of every key under prefix.
func NewPrefixOperation(kind store.OperationKind, prefix string) store.Operation {
	return store.Operation{Kind: kind, Key: prefix, End: store.GetPrefixEnd(prefix)}
}

type value[T any] struct {
	Format int `json:"format"`
	Record T   `json:"record"`
}

// NewPut returns the operation that stores record under key, in BaseFormat.
func NewPut[T any](key string, record T) store.Operation {
	return store.Operation{Kind: store.Put, Key: key, Value: Encode(BaseFormat, record)}
}

// Encode returns the value that holds record.
func Encode[T any](format int, record T) []byte {
	encoded, err := json.Marshal(value[T]{format, record})
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", record, err))
	}
	return encoded
}

// Decode returns the record that NewPut stored in entry.
func Decode[T any](entry store.Entry) (T, error) {
	record, _, err := DecodeWithFormat[T](entry)
	return record, err
}

// DecodeWithFormat is Decode, and also returns the format version of entry.
func DecodeWithFormat[T any](entry store.Entry) (T, int, error) {
	var decoded value[T]
	err := json.Unmarshal(entry.Value, &decoded)
	if err == nil && (decoded.Format < BaseFormat || decoded.Format > LatestFormat) {
		err = fmt.Errorf("format version is %d, this program reads %d to %d", decoded.Format, BaseFormat, LatestFormat)
	}
	if err != nil {
		var zero T
		return zero, 0, fmt.Errorf("decode key %q: %w", entry.Key, err)
	}
	return decoded.Record, decoded.Format, nil
}

// DecodeAll decodes each of entries.
func DecodeAll[T any](entries []store.Entry) ([]T, error) {
	records := make([]T, len(entries))
	for index, entry := range entries {
		var err error
		if records[index], err = Decode[T](entry); err != nil {
			return nil, err
		}
	}
	return records, nil
}
