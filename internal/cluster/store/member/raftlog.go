package member

import (
	"cmp"
	"errors"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// logPosition identifies the last entry of a log. Among logs that hold a
// majority's copies, the one with the highest position has every committed entry.
type logPosition struct {
	Term, Index uint64
}

func (p logPosition) compare(other logPosition) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// raftLog summarizes the write-ahead log of a generation.
type raftLog struct {
	directory string
	snapshot  *walpb.Snapshot
	position  logPosition
	// isVoter is the role of the log's member after the last entry.
	isVoter bool
}

// readRaftLog returns the zero raftLog if etcd has not yet created a log in directory.
func readRaftLog(directory string) (raftLog, error) {
	walDirectory := datadir.ToWALDir(directory)
	if !wal.Exist(walDirectory) {
		return raftLog{}, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDirectory)
	if err != nil || len(snapshots) == 0 {
		return raftLog{}, cmp.Or(err, wal.ErrSnapshotNotFound)
	}
	snapshot := snapshots[len(snapshots)-1]
	reader, err := wal.OpenForRead(zap.NewNop(), walDirectory, snapshot)
	if err != nil {
		return raftLog{}, err
	}
	defer reader.Close()
	encodedMetadata, _, entries, err := reader.ReadAll()
	var metadata pb.Metadata
	if err = errors.Join(err, proto.Unmarshal(encodedMetadata, &metadata)); err != nil {
		return raftLog{}, err
	}
	log := raftLog{
		directory: directory,
		snapshot:  snapshot,
		position:  logPosition{snapshot.GetTerm(), snapshot.GetIndex()},
		isVoter:   slices.Contains(snapshot.GetConfState().GetVoters(), metadata.GetNodeID()),
	}
	for _, entry := range entries {
		log.position = logPosition{entry.GetTerm(), entry.GetIndex()}
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.Data, &change); err != nil {
			return raftLog{}, err
		}
		if change.GetNodeId() == metadata.GetNodeID() && change.GetType() != raftpb.ConfChangeUpdateNode {
			log.isVoter = change.GetType() == raftpb.ConfChangeAddNode
		}
	}
	return log, nil
}

// commitAllEntries moves the commit index to the last entry. A member saves its commit
// index lazily, and etcd's ForceNewCluster discards the entries after it, acknowledged or not.
func (l *raftLog) commitAllEntries() error {
	err := l.saveCommitIndex()
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), datadir.ToWALDir(l.directory)) {
		// A crash has torn the last record, which was therefore never acknowledged.
		return l.saveCommitIndex()
	}
	return err
}

func (l *raftLog) saveCommitIndex() error {
	writer, err := wal.Open(zap.NewNop(), datadir.ToWALDir(l.directory), l.snapshot)
	if err != nil {
		return err
	}
	_, state, _, err := writer.ReadAll()
	if err == nil {
		state.Term, state.Commit = new(max(state.GetTerm(), l.position.Term)), new(l.position.Index)
		err = writer.Save(state, nil)
	}
	return errors.Join(err, writer.Close())
}
