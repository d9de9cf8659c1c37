package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// maxTerm is more than a store reaches with an election every second, and less than a random ID.
const maxTerm = 1 << 32

// Entry is an entry of the Raft log.
type Entry struct {
	Position
	// Data is empty unless the entry affects the key space. The others concern identities that a recovery ends.
	Data []byte
}

// raftLog is the write-ahead log of an etcd directory, from its latest snapshot on.
type raftLog struct {
	memberID, clusterID uint64
	// entries have consecutive indexes. The first stands for the snapshot, and has no data.
	entries    []Entry
	voterIDs   []uint64
	identities Identities
	// startTimes has the start of each identity that issued an entry, by the low bits of its ID.
	startTimes map[uint16]time.Time
}

func getLastPosition(entries []Entry) Position {
	if len(entries) == 0 {
		return Position{}
	}
	return entries[len(entries)-1].Position
}

// readRaftLog returns the zero raftLog if directory has none. It includes the entries after
// the commit index, because a member saves that index only after they are acknowledged.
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
	encodedMetadata, state, entries, err := reader.ReadAll()
	var metadata pb.Metadata
	if err = errors.Join(err, proto.Unmarshal(encodedMetadata, &metadata)); err != nil {
		return raftLog{}, err
	}
	log := raftLog{
		memberID: metadata.GetNodeID(), clusterID: metadata.GetClusterID(),
		entries:  []Entry{{Position: Position{snapshot.GetTerm(), snapshot.GetIndex()}}},
		voterIDs: snapshot.GetConfState().GetVoters(), identities: Identities{}, startTimes: map[uint16]time.Time{},
	}
	for _, id := range slices.Concat(log.voterIDs, snapshot.GetConfState().GetLearners()) {
		log.identities[id] = Position{}
	}
	for _, entry := range entries {
		// No CRC covers the type of a record. Raft's state reads as an entry whose term is a member's ID, or 0.
		if previous := getLastPosition(log.entries); entry.GetTerm() < max(previous.Term, 1) || entry.GetTerm() > maxTerm {
			return raftLog{}, fmt.Errorf("entry %d has term %d after term %d", entry.GetIndex(), entry.GetTerm(), previous.Term)
		}
		log.entries = append(log.entries, Entry{Position: Position{entry.GetTerm(), entry.GetIndex()}})
		if entry.GetType() == raftpb.EntryConfChange {
			err = log.addMembershipChange(entry.Data, entry.GetIndex() <= state.GetCommit())
		} else {
			err = log.addRequest(entry.Data)
		}
		if err != nil {
			return raftLog{}, err
		}
	}
	return log, nil
}

// addMembershipChange counts a promotion at once, since the identity was committed before it, as a learner.
func (l *raftLog) addMembershipChange(data []byte, isCommitted bool) error {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(data, &change); err != nil {
		return err
	}
	id := change.GetNodeId()
	l.identities[id] = Position{}
	if change.GetType() == raftpb.ConfChangeAddNode && !slices.Contains(l.voterIDs, id) {
		l.voterIDs = append(l.voterIDs, id)
	} else if change.GetType() == raftpb.ConfChangeRemoveNode && isCommitted {
		l.voterIDs = slices.DeleteFunc(l.voterIDs, func(voterID uint64) bool { return voterID == id })
	}
	return nil
}

func (l *raftLog) addRequest(data []byte) error {
	var request pb.InternalRaftRequest
	if err := proto.Unmarshal(data, &request); err != nil {
		return err
	}
	if id := request.GetHeader().GetID(); id != 0 {
		shortID, startTime := decodeRequestID(id)
		l.startTimes[shortID] = startTime
	}
	// An alarm decides whether the writes after it take effect.
	if request.Txn != nil || request.Put != nil || request.DeleteRange != nil || request.Compaction != nil || request.Alarm != nil {
		l.entries[len(l.entries)-1].Data = data
	}
	return nil
}

// writeRaftLog creates a write-ahead log in which entries[0] is a snapshot with memberID as the only
// voter, and the others are committed. Without entries, it holds only the two IDs.
func writeRaftLog(directory string, memberID, clusterID uint64, entries []Entry) error {
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &memberID, ClusterID: &clusterID})
	if err != nil {
		return err
	}
	writer, err := wal.Create(zap.NewNop(), datadir.ToWALDir(directory), metadata)
	if err != nil {
		return err
	}
	if len(entries) == 0 {
		return writer.Close()
	}
	var raftEntries []*raftpb.Entry
	for _, entry := range entries[1:] {
		raftEntries = append(raftEntries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Data: entry.Data})
	}
	first, last := entries[0], getLastPosition(entries)
	return errors.Join(
		writer.SaveSnapshot(&walpb.Snapshot{Term: &first.Term, Index: &first.Index, ConfState: &raftpb.ConfState{Voters: []uint64{memberID}}}),
		writer.Save(&raftpb.HardState{Term: &last.Term, Commit: &last.Index}, raftEntries),
		writer.Close())
}
