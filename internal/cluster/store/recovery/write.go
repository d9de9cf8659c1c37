package recovery

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/ioutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
)

// recordsPerTransaction bounds the memory of one bbolt transaction.
const recordsPerTransaction = 20_000

// WriteOrigin starts an etcd directory. The caller of this and the other writers syncs the directories.
func WriteOrigin(directory string, origin Origin) error {
	encoded, err := json.Marshal(origin)
	if err = errors.Join(err, os.MkdirAll(datadir.ToSnapDir(directory), 0o700)); err != nil {
		return err
	}
	return ioutil.WriteAndSyncFile(filepath.Join(directory, originFileName), encoded, 0o600)
}

// WriteLearner makes etcd start from directory with an empty log, under the given IDs.
func WriteLearner(directory string, memberID, clusterID uint64) error {
	return writeRaftLog(directory, memberID, clusterID, nil)
}

// WriteContent writes the result of Merge to directory, from which etcd then starts with member alone.
func WriteContent(directory string, member *membership.Member, content Content) error {
	// etcd's own backend would end the process on a full disk.
	file, err := bbolt.Open(datadir.ToBackendFileName(directory), 0o600, nil)
	if err != nil {
		return err
	}
	return errors.Join(
		writeRecords(file, content.Database.Records),
		file.Update(func(transaction *bbolt.Tx) error {
			return errors.Join(writeMetadata(transaction, content.Database), writeMembership(transaction, member, content.Identities))
		}),
		file.Close(), writeRaftLog(directory, uint64(member.ID), content.ClusterID, content.Entries))
}

func putValue(transaction *bbolt.Tx, name backend.Bucket, key, value []byte) error {
	bucket, err := transaction.CreateBucketIfNotExists(name.Name())
	if err != nil {
		return err
	}
	bucket.FillPercent = 1 // Records are appended in order.
	return bucket.Put(key, value)
}

func putJSON(transaction *bbolt.Tx, name backend.Bucket, key []byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return putValue(transaction, name, key, encoded)
}

func writeRecords(file *bbolt.DB, records []Record) error {
	for chunk := range slices.Chunk(records, recordsPerTransaction) {
		err := file.Update(func(transaction *bbolt.Tx) (err error) {
			for _, record := range chunk {
				err = errors.Join(err, putValue(transaction, schema.Key, record.BucketKey, record.BucketValue))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func writeMembership(transaction *bbolt.Tx, member *membership.Member, identities Identities) error {
	err := errors.Join(
		putJSON(transaction, schema.Members, schema.BackendMemberKey(member.ID), member),
		putJSON(transaction, schema.Meta, schema.MetaConfStateName, &raftpb.ConfState{Voters: []uint64{uint64(member.ID)}}))
	for id, end := range identities {
		err = errors.Join(err, putJSON(transaction, schema.MembersRemoved, schema.BackendMemberKey(types.ID(id)), end))
	}
	return err
}

func writeMetadata(transaction *bbolt.Tx, database *Database) error {
	etcdVersion := []byte(version.Cluster(version.Version) + ".0")
	err := errors.Join(
		putValue(transaction, schema.Cluster, schema.ClusterClusterVersionKeyName, etcdVersion),
		putValue(transaction, schema.Meta, schema.MetaStorageVersionName, etcdVersion),
		putValue(transaction, schema.Meta, schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, database.Position.Term)),
		putValue(transaction, schema.Meta, schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, database.Position.Index)))
	for _, bucket := range schema.AllBuckets {
		_, bucketErr := transaction.CreateBucketIfNotExists(bucket.Name())
		err = errors.Join(err, bucketErr)
	}
	for _, alarm := range database.Alarms {
		err = errors.Join(err, putValue(transaction, schema.Alarm, alarm, nil))
	}
	if database.CompactRevision == 0 {
		return err
	}
	revision := mvcc.RevToBytes(mvcc.Revision{Main: database.CompactRevision}, mvcc.NewRevBytes())
	return errors.Join(err,
		putValue(transaction, schema.Meta, schema.ScheduledCompactKeyName, revision),
		putValue(transaction, schema.Meta, schema.FinishedCompactKeyName, revision))
}
