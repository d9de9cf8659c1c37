package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

const originFileName = "origin.json"

// Origin describes the start of an etcd directory. Those that 7f5a4ee and earlier releases created have none.
type Origin struct {
	Clocks Clocks
	// NeedsSecondVoter means that the directory was merged for a store of several
	// members, which acknowledges nothing until it has another voter. It never returns
	// to one, since the removal of one of two voters would need the vote of the one that has stopped.
	NeedsSecondVoter bool
	// CreationNanos is the creation time that the file system has given the directory, or 0.
	CreationNanos int64 `json:",omitzero"`
}

// readOrigin returns the zero Origin if the file is absent or damaged.
func readOrigin(directory string) Origin {
	var origin Origin
	encoded, err := os.ReadFile(filepath.Join(directory, originFileName))
	if err != nil || json.Unmarshal(encoded, &origin) != nil {
		return Origin{}
	}
	return origin
}

// runGuarded turns a panic into an error. etcd's decoders and boltFile panic on damaged files.
func runGuarded(path string, read func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("damaged file: %v", cause)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", path, err)
		}
	}()
	return read()
}

func readGuardedRaftLog(directory string) (log raftLog, err error) {
	err = runGuarded(datadir.ToWALDir(directory), func() (err error) {
		log, err = readRaftLog(directory)
		return err
	})
	return log, err
}

// readDatabase reads the metadata of the database in directory, and then calls readRest. It returns
// nil with any error. It prefers a received snapshot that etcd has logged, but not yet moved into place.
func readDatabase(directory string, log raftLog, readRest func(*Database, bucketVisitor) error) (*Database, error) {
	path := datadir.ToBackendFileName(directory)
	if len(log.entries) > 0 {
		snapshotPath := filepath.Join(datadir.ToSnapDir(directory), fmt.Sprintf("%016x.snap.db", log.entries[0].Index))
		if _, err := os.Stat(snapshotPath); err == nil {
			path = snapshotPath
		}
	}
	database := new(Database)
	err := runGuarded(path, func() error {
		return readBoltFile(path, func(visitBucket bucketVisitor) error {
			if err := database.readMetadata(visitBucket); err != nil {
				return err
			}
			return readRest(database, visitBucket)
		})
	})
	if err != nil {
		return nil, err
	}
	return database, nil
}

// ReadLog summarizes directory without writing to it or reading its keys. The caller sets Address, Name and IsCopy.
// With an error, the write-ahead log is unreadable, and the Log is that of the database alone.
func ReadLog(directory string) (Log, error) {
	written, logErr := readGuardedRaftLog(directory)
	var members []membership.Member
	var identities Identities
	database, databaseErr := readDatabase(directory, written, func(_ *Database, visitBucket bucketVisitor) (err error) {
		members, identities, err = readMembership(visitBucket)
		return err
	})
	origin := readOrigin(directory)
	log := Log{
		Position: getLastPosition(written.entries), VoterIDs: written.voterIDs, Identities: Identities{},
		MemberID: written.memberID, Clocks: origin.Clocks, CreationNanos: origin.CreationNanos, IsDamaged: logErr != nil || databaseErr != nil,
	}
	log.Identities.addAll(written.identities)
	if database != nil {
		log.Identities.addAll(identities)
		if database.Position.Index > log.Position.Index {
			log.Position, log.VoterIDs = database.Position, listVoterIDs(members)
		}
		if log.Clocks == nil {
			log.Clocks = inferClocks(written, members)
		}
	}
	isLearner := written.memberID != 0 && !slices.Contains(log.VoterIDs, written.memberID)
	if isLearner || len(log.VoterIDs) == 0 || origin.NeedsSecondVoter && len(log.VoterIDs) == 1 {
		log.Position = Position{}
	}
	return log, logErr
}

func listVoterIDs(members []membership.Member) (ids []uint64) {
	for _, member := range members {
		if !member.IsLearner {
			ids = append(ids, uint64(member.ID))
		}
	}
	return ids
}

// inferClocks returns the wall times at which members started, as far as their requests in log show them.
func inferClocks(log raftLog, members []membership.Member) Clocks {
	clocks := Clocks{}
	for _, member := range members {
		if startTime, isKnown := log.startTimes[uint16(member.ID)]; isKnown && member.Name != "" {
			clocks[member.Name] = HostClock{WallTime: startTime}
		}
	}
	return clocks
}

// Content is the undamaged data of one etcd directory.
type Content struct {
	// ClusterID is 0, and Entries is empty, if the write-ahead log is unreadable.
	ClusterID uint64
	// Entries have consecutive indexes. The first stands for all earlier entries, and has no data.
	Entries []Entry
	// Database is nil if it is damaged.
	Database *Database
	// Identities is set by Merge.
	Identities Identities
	// Damage describes what is missing.
	Damage string
}

// ReadContent reads directory without writing to it.
func ReadContent(directory string) Content {
	log, logErr := readGuardedRaftLog(directory)
	database, databaseErr := readDatabase(directory, log, func(database *Database, visitBucket bucketVisitor) error {
		if err := database.readRecords(visitBucket); err != nil {
			return err
		}
		return database.verifyChecksum(directory)
	})
	content := Content{ClusterID: log.clusterID, Entries: log.entries}
	if database != nil && database.Position.Index > 0 {
		content.Database = database
	}
	if err := errors.Join(logErr, databaseErr); err != nil {
		content.Damage = err.Error()
	}
	return content
}
