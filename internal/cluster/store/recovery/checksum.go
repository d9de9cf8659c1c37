package recovery

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

const (
	checksumFileName = "checksums"
	// The file is a ring of Checkpoints, each big-endian and followed by its own CRC. It has
	// several because etcd's database lags behind the applied revision. They fit in one sector.
	checkpointBytes = 24
	checkpointCount = 21
)

// Checksum is that of a key space, and is updated one record at a time. etcd's database has none of its own.
type Checksum struct {
	Sum          uint32
	keyChecksums map[string]KeyChecksum
}

// KeyChecksum identifies the latest write of one key.
type KeyChecksum struct {
	ModRevision int64
	Sum         uint32
}

// NewKeyChecksum returns the KeyChecksum of record.
func NewKeyChecksum(record *mvccpb.KeyValue) KeyChecksum {
	return KeyChecksum{record.ModRevision, crc32.Update(crc32.ChecksumIEEE(record.Key), crc32.IEEETable, record.Value)}
}

// NewChecksum returns the Checksum of an empty key space.
func NewChecksum() *Checksum { return &Checksum{keyChecksums: map[string]KeyChecksum{}} }

// GetKeyChecksum returns the zero KeyChecksum if key is absent.
func (c *Checksum) GetKeyChecksum(key []byte) KeyChecksum { return c.keyChecksums[string(key)] }

// ApplyRecord adds a write, or a deletion if record.Version is 0.
func (c *Checksum) ApplyRecord(record *mvccpb.KeyValue) {
	c.Sum -= c.GetKeyChecksum(record.Key).Sum
	if record.Version == 0 {
		delete(c.keyChecksums, string(record.Key))
		return
	}
	keyChecksum := NewKeyChecksum(record)
	c.keyChecksums[string(record.Key)] = keyChecksum
	c.Sum += keyChecksum.Sum
}

// Checkpoint is the Sum of a Checksum at Revision, which the database reaches no later than at the Raft index MaxIndex.
type Checkpoint struct {
	Revision int64
	MaxIndex uint64
	Sum      uint32
}

// CheckpointWriter saves the latest checkpoints of the etcd database in Directory, for ReadContent to verify.
type CheckpointWriter struct {
	Directory string
	slotIndex int64
}

// WriteCheckpoint does not sync the file, so a power loss can leave the latest revisions unverified.
func (w *CheckpointWriter) WriteCheckpoint(checkpoint Checkpoint) error {
	file, err := os.OpenFile(filepath.Join(w.Directory, checksumFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, checkpoint) // It fails only for a type without a fixed size.
	_, err = file.WriteAt(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), w.slotIndex*checkpointBytes)
	w.slotIndex = (w.slotIndex + 1) % checkpointCount
	return errors.Join(err, file.Close())
}

// ReadCheckpoints returns the checkpoints in directory, except those that are damaged.
func ReadCheckpoints(directory string) (checkpoints []Checkpoint, err error) {
	content, err := os.ReadFile(filepath.Join(directory, checksumFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for slot := range slices.Chunk(content[:len(content)/checkpointBytes*checkpointBytes], checkpointBytes) {
		var checkpoint Checkpoint
		byteCount, _ := binary.Decode(slot, binary.BigEndian, &checkpoint)
		if crc32.ChecksumIEEE(slot[:byteCount]) == binary.BigEndian.Uint32(slot[byteCount:]) {
			checkpoints = append(checkpoints, checkpoint)
		}
	}
	return checkpoints, err
}

// verifyChecksum compares the database with the latest checkpoint in directory whose revision it holds, if there is one.
func (d *Database) verifyChecksum(directory string) error {
	checkpoints, err := ReadCheckpoints(directory)
	if err != nil {
		return err
	}
	var expected Checkpoint
	for _, checkpoint := range checkpoints {
		if checkpoint.Revision > d.getRevision() && checkpoint.MaxIndex <= d.Position.Index {
			return fmt.Errorf("the records end at revision %d, expected at least %d", d.getRevision(), checkpoint.Revision)
		}
		if checkpoint.Revision <= d.getRevision() && checkpoint.Revision > expected.Revision {
			expected = checkpoint
		}
	}
	if expected.Revision < max(d.CompactRevision, 1) {
		return nil
	}
	actual := NewChecksum()
	for _, bucketValue := range d.getValues(expected.Revision) {
		record, _ := decodeRecord(bucketValue) // readRecords has decoded it once.
		actual.ApplyRecord(record)
	}
	if actual.Sum != expected.Sum {
		return fmt.Errorf("the checksum at revision %d is %#x, expected %#x", expected.Revision, actual.Sum, expected.Sum)
	}
	return nil
}
