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
	// The file is a ring of pairs of a revision and a checksum, in big-endian 64-bit numbers. It has several because
	// etcd's database lags behind the applied revision. They fill one sector, which a power loss does not tear.
	checksumEntryBytes = 16
	checksumEntryCount = 32
)

// Checksum is that of a key space, and is updated one record at a time. etcd's database has none of its own.
type Checksum struct {
	sum          uint64
	keyChecksums map[string]uint32
}

// NewChecksum returns the Checksum of an empty key space.
func NewChecksum() *Checksum { return &Checksum{keyChecksums: map[string]uint32{}} }

// ApplyRecord adds a write, or a deletion if record.Version is 0.
func (c *Checksum) ApplyRecord(record *mvccpb.KeyValue) {
	c.sum -= uint64(c.keyChecksums[string(record.Key)])
	if record.Version == 0 {
		delete(c.keyChecksums, string(record.Key))
		return
	}
	keyChecksum := crc32.Update(crc32.ChecksumIEEE(record.Key), crc32.IEEETable, record.Value)
	c.keyChecksums[string(record.Key)] = keyChecksum
	c.sum += uint64(keyChecksum)
}

// ChecksumWriter saves the latest checksums of the etcd database in Directory, for ReadContent to verify.
type ChecksumWriter struct {
	Directory  string
	entryIndex int64
}

// WriteChecksum does not sync the file, so a power loss can leave the latest revisions unverified.
func (w *ChecksumWriter) WriteChecksum(revision int64, checksum *Checksum) error {
	file, err := os.OpenFile(filepath.Join(w.Directory, checksumFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(revision)), checksum.sum)
	_, err = file.WriteAt(entry, w.entryIndex*checksumEntryBytes)
	w.entryIndex = (w.entryIndex + 1) % checksumEntryCount
	return errors.Join(err, file.Close())
}

// verifyChecksum compares the database with the latest checksum in directory whose revision it holds, if there is one.
func (d *Database) verifyChecksum(directory string) error {
	entries, err := os.ReadFile(filepath.Join(directory, checksumFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var revision int64
	var expected uint64
	for entry := range slices.Chunk(entries[:len(entries)/checksumEntryBytes*checksumEntryBytes], checksumEntryBytes) {
		if saved := int64(binary.BigEndian.Uint64(entry)); saved > revision && saved <= d.getRevision() {
			revision, expected = saved, binary.BigEndian.Uint64(entry[8:])
		}
	}
	if revision < d.CompactRevision {
		return nil
	}
	actual := NewChecksum()
	for _, bucketValue := range d.getValues(revision) {
		record, _ := decodeRecord(bucketValue) // readDatabase has decoded it once.
		actual.ApplyRecord(record)
	}
	if actual.sum != expected {
		return fmt.Errorf("the checksum at revision %d is %#x, expected %#x", revision, actual.sum, expected)
	}
	return nil
}
