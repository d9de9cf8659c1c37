package recovery

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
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
	// Alarms are the keys of etcd's bucket of alarms.
	Alarms [][]byte
}

// Record is one write or deletion of Key.
type Record struct {
	Key      string
	Revision int64
	// BucketKey and BucketValue are its encoding in etcd's backend.
	BucketKey, BucketValue []byte
}

// bucketVisitor calls visit for each key of a bucket of an etcd database.
type bucketVisitor func(bucket backend.Bucket, visit func(key, value []byte) error) error

// readMetadata sets Position and CompactRevision.
func (d *Database) readMetadata(visitBucket bucketVisitor) error {
	return visitBucket(schema.Meta, func(key, value []byte) error {
		switch {
		case bytes.Equal(key, schema.MetaTermKeyName):
			d.Position.Term = binary.BigEndian.Uint64(value)
		case bytes.Equal(key, schema.MetaConsistentIndexKeyName):
			d.Position.Index = binary.BigEndian.Uint64(value)
		case bytes.Equal(key, schema.ScheduledCompactKeyName):
			d.CompactRevision = mvcc.BytesToRev(value).Main
		}
		return nil
	})
}

// readRecords decodes every record, and so finds any damage to their structure.
func (d *Database) readRecords(visitBucket bucketVisitor) error {
	alarmErr := visitBucket(schema.Alarm, func(key, _ []byte) error {
		d.Alarms = append(d.Alarms, key)
		return proto.Unmarshal(key, new(pb.AlarmMember))
	})
	return errors.Join(alarmErr, visitBucket(schema.Key, func(bucketKey, bucketValue []byte) error {
		revision := mvcc.BytesToRev(bucketKey).Main
		decoded, err := decodeRecord(bucketValue)
		isInOrder := len(d.Records) == 0 || bytes.Compare(d.Records[len(d.Records)-1].BucketKey, bucketKey) < 0
		if err != nil || !isInOrder || !mvcc.IsTombstone(bucketKey) && decoded.ModRevision != revision {
			return fmt.Errorf("the record of revision %d is damaged", revision)
		}
		d.Records = append(d.Records, Record{string(decoded.Key), revision, bucketKey, bucketValue})
		return nil
	}))
}

func decodeRecord(bucketValue []byte) (*mvccpb.KeyValue, error) {
	record := new(mvccpb.KeyValue)
	return record, proto.Unmarshal(bucketValue, record)
}

// readMembership returns the current members, and all identities. etcd keeps
// the ID of every removed member, with a value that it never reads.
func readMembership(visitBucket bucketVisitor) (members []membership.Member, identities Identities, err error) {
	identities = Identities{}
	memberErr := visitBucket(schema.Members, func(_, value []byte) error {
		var member membership.Member
		err := json.Unmarshal(value, &member)
		members, identities[uint64(member.ID)] = append(members, member), Position{}
		return err
	})
	removedErr := visitBucket(schema.MembersRemoved, func(key, value []byte) error {
		id, err := types.IDFromString(string(key))
		var end Position
		_ = json.Unmarshal(value, &end) // It is not JSON if etcd has written it.
		identities[uint64(id)] = end
		return err
	})
	return members, identities, errors.Join(memberErr, removedErr)
}

// ReadIdentities returns those of a running etcd.
func ReadIdentities(database backend.Backend) (Identities, error) {
	database.ForceCommit()
	transaction := database.ReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	_, identities, err := readMembership(transaction.UnsafeForEach)
	return identities, err
}

// getRevision returns that of the last write. etcd's first write has revision 2.
func (d *Database) getRevision() int64 {
	if len(d.Records) == 0 {
		return max(d.CompactRevision, 1)
	}
	return max(d.CompactRevision, d.Records[len(d.Records)-1].Revision)
}

// getValues returns the encoded record of each key that exists at revision.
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
