package recovery

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// Database is the key space of an etcd member after the entry at Position.
type Database struct {
	Position Position
	// Records are in revision order. Those up to CompactRevision may be missing, unless they were current then.
	Records         []Record
	CompactRevision int64
}

// Record is one write or deletion of Key.
type Record struct {
	Key      string
	Revision int64
	// BucketKey and BucketValue are its encoding in etcd's backend.
	BucketKey, BucketValue []byte
}

// readDatabase decodes every record, and so finds any damage to the file's
// structure. It returns nil for a database to which no entry has been applied.
func readDatabase(path string) (*Database, error) {
	file, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	transaction, err := file.Begin(false)
	if err != nil {
		return nil, err
	}
	defer func() { _ = transaction.Rollback() }()
	var database Database
	if bucket := transaction.Bucket(schema.Key.Name()); bucket != nil {
		err = bucket.ForEach(database.appendRecord)
	}
	metadata := transaction.Bucket(schema.Meta.Name())
	hasIndex := metadata != nil && metadata.Get(schema.MetaConsistentIndexKeyName) != nil
	switch {
	case err != nil, !hasIndex && len(database.Records) == 0:
		return nil, err
	case !hasIndex || transaction.Bucket(schema.Key.Name()) == nil:
		return nil, errors.New("the keys or the consistent index are missing")
	}
	database.Position = Position{
		Term:  binary.BigEndian.Uint64(metadata.Get(schema.MetaTermKeyName)),
		Index: binary.BigEndian.Uint64(metadata.Get(schema.MetaConsistentIndexKeyName)),
	}
	if database.Position.Index == 0 {
		return nil, nil
	}
	if encoded := metadata.Get(schema.ScheduledCompactKeyName); encoded != nil {
		database.CompactRevision = mvcc.BytesToRev(encoded).Main
	}
	return &database, nil
}

func (d *Database) appendRecord(bucketKey, bucketValue []byte) error {
	revision := mvcc.BytesToRev(bucketKey).Main
	decoded, err := decodeRecord(bucketValue)
	isInOrder := len(d.Records) == 0 || bytes.Compare(d.Records[len(d.Records)-1].BucketKey, bucketKey) < 0
	if err != nil || !isInOrder || !mvcc.IsTombstone(bucketKey) && decoded.ModRevision != revision {
		return fmt.Errorf("the record of revision %d is damaged", revision)
	}
	d.Records = append(d.Records, Record{string(decoded.Key), revision, bytes.Clone(bucketKey), bytes.Clone(bucketValue)})
	return nil
}

func decodeRecord(bucketValue []byte) (*mvccpb.KeyValue, error) {
	record := new(mvccpb.KeyValue)
	return record, proto.Unmarshal(bucketValue, record)
}

func (d *Database) getRevision() int64 {
	if len(d.Records) == 0 {
		return d.CompactRevision
	}
	return max(d.CompactRevision, d.Records[len(d.Records)-1].Revision)
}

func (d *Database) getValues(revision int64) map[string][]byte {
	values := map[string][]byte{}
	for _, record := range d.Records {
		switch {
		case record.Revision > revision:
		case mvcc.IsTombstone(record.BucketKey):
			delete(values, record.Key)
		default:
			values[record.Key] = record.BucketValue
		}
	}
	return values
}

// compareValues compares two databases of one history at the latest revision that both have.
// They are not comparable if one has compacted that revision.
func (d *Database) compareValues(other *Database) (isComparable, isEqual bool) {
	revision := min(d.getRevision(), other.getRevision())
	if revision < max(d.CompactRevision, other.CompactRevision) {
		return false, false
	}
	return true, maps.EqualFunc(d.getValues(revision), other.getValues(revision), bytes.Equal)
}
