package recovery

import (
	"cmp"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// Entry is an entry of the Raft log.
type Entry struct {
	Position
	// Data is empty unless the entry changes keys. The other entries concern identities that a recovery ends.
	Data []byte
}

// readEntries reads the write-ahead log from its latest snapshot on. That includes the
// entries after the commit index, because a member saves that index only after they are acknowledged.
func (c *Content) readEntries(directory string) error {
	walDirectory := datadir.ToWALDir(directory)
	if !wal.Exist(walDirectory) {
		return nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDirectory)
	if err != nil || len(snapshots) == 0 {
		return cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	snapshot := snapshots[len(snapshots)-1]
	reader, err := wal.OpenForRead(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return err
	}
	defer reader.Close()
	encodedMetadata, _, raftEntries, err := reader.ReadAll()
	var metadata pb.Metadata
	err = errors.Join(err, proto.Unmarshal(encodedMetadata, &metadata))
	if err != nil {
		return err
	}
	c.ClusterID, c.Entries = metadata.GetClusterID(), []Entry{
		{Position: Position{snapshot.GetTerm(), snapshot.GetIndex()}},
	}
	for _, raftEntry := range raftEntries {
		entry := Entry{Position: Position{raftEntry.GetTerm(), raftEntry.GetIndex()}}
		if isKeyChange(raftEntry) {
			entry.Data = raftEntry.Data
		}
		c.Entries = append(c.Entries, entry)
	}
	return nil
}

func isKeyChange(entry *raftpb.Entry) bool {
	var request pb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, &request) != nil {
		return false
	}
	return request.Txn != nil || request.Put != nil || request.DeleteRange != nil || request.Compaction != nil
}

// writeEntries creates a write-ahead log in which entries[0] is the snapshot and the others are committed.
func writeEntries(directory string, memberID uint64, content Content) error {
	entries, confState := content.Entries, &raftpb.ConfState{Voters: []uint64{memberID}}
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &memberID, ClusterID: &content.ClusterID})
	if err != nil {
		return err
	}
	writer, err := wal.Create(zap.NewNop(), datadir.ToWALDir(directory), metadata)
	if err != nil {
		return err
	}
	var raftEntries []*raftpb.Entry
	for _, entry := range entries[1:] {
		raftEntries = append(raftEntries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Data: entry.Data})
	}
	first, last := entries[0], entries[len(entries)-1]
	return errors.Join(
		writer.SaveSnapshot(&walpb.Snapshot{Term: &first.Term, Index: &first.Index, ConfState: confState}),
		writer.Save(&raftpb.HardState{Term: &last.Term, Commit: &last.Index}, raftEntries),
		writer.Close())
}
