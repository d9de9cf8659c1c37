package recovery

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
)

// recordsPerTransaction bounds the memory of one bbolt transaction.
const recordsPerTransaction = 20_000

// WriteContent writes the result of Merge to directory, from which etcd then starts with member alone.
// The caller syncs the directories.
func WriteContent(directory string, member *membership.Member, content Content) error {
	err := os.MkdirAll(datadir.ToSnapDir(directory), 0o700)
	if err != nil {
		return err
	}
	// etcd's own backend would end the process on a full disk.
	file, err := bbolt.Open(datadir.ToBackendFileName(directory), 0o600, nil)
	if err != nil {
		return err
	}
	return errors.Join(
		writeRecords(file, content.Database.Records), writeMetadata(file, member, content.Database), file.Close(),
		writeEntries(directory, uint64(member.ID), content))
}

func putValue(transaction *bbolt.Tx, name backend.Bucket, key, value []byte) error {
	bucket, err := transaction.CreateBucketIfNotExists(name.Name())
	if err != nil {
		return err
	}
	bucket.FillPercent = 1 // Keys are appended in order.
	return bucket.Put(key, value)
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

func writeMetadata(file *bbolt.DB, member *membership.Member, database *Database) error {
	encodedMember, memberErr := json.Marshal(member)
	confState, confStateErr := json.Marshal(&raftpb.ConfState{Voters: []uint64{uint64(member.ID)}})
	etcdVersion := []byte(version.Cluster(version.Version) + ".0")
	encodeNumber := func(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
	return file.Update(func(transaction *bbolt.Tx) error {
		err := errors.Join(memberErr, confStateErr,
			putValue(transaction, schema.Members, schema.BackendMemberKey(member.ID), encodedMember),
			putValue(transaction, schema.Cluster, schema.ClusterClusterVersionKeyName, etcdVersion),
			putValue(transaction, schema.Meta, schema.MetaStorageVersionName, etcdVersion),
			putValue(transaction, schema.Meta, schema.MetaConfStateName, confState),
			putValue(transaction, schema.Meta, schema.MetaTermKeyName, encodeNumber(database.Position.Term)),
			putValue(transaction, schema.Meta, schema.MetaConsistentIndexKeyName, encodeNumber(database.Position.Index)))
		if database.CompactRevision == 0 {
			return err
		}
		revision := mvcc.RevToBytes(mvcc.Revision{Main: database.CompactRevision}, mvcc.NewRevBytes())
		return errors.Join(err,
			putValue(transaction, schema.Meta, schema.ScheduledCompactKeyName, revision),
			putValue(transaction, schema.Meta, schema.FinishedCompactKeyName, revision))
	})
}
