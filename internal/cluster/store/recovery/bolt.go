package recovery

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"

	"go.etcd.io/etcd/server/v3/storage/backend"
)

// The structures of a bbolt file, in the host's byte order.
type (
	pageHeader struct {
		ID                  uint64
		Flags, ElementCount uint16
		OverflowCount       uint32
	}
	metaPage struct {
		Header                             pageHeader
		Magic, Version, PageBytes, Flags   uint32
		Root                               bucketHeader
		FreelistID, PageCount, Transaction uint64
		Checksum                           uint64
	}
	// bucketHeader is followed by the bucket's only page if RootID is 0.
	bucketHeader struct{ RootID, Sequence uint64 }
)

const (
	pageHeaderBytes   = 16
	bucketHeaderBytes = 16
	// An element of a branch page ends with the ID of a child. That of a leaf page has four
	// 32-bit numbers: flags, the offset of its key from itself, and the sizes of key and value.
	elementBytes    = 16
	branchPageFlags = 1
	leafPageFlags   = 2
)

// boltFile reads a bbolt file that may be damaged, and panics on an offset that is out of range. bbolt itself
// trusts every offset and page ID: after one flipped bit it can allocate without bound, or crash the garbage collector.
type boltFile struct {
	file      *os.File
	fileBytes uint64
	meta      metaPage
}

func readBoltFile(path string, read func(bucketVisitor) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	bolt := boltFile{file: file, fileBytes: uint64(info.Size())}
	// Commits alternate between two meta pages, and a crash can tear the later one.
	bolt.readMeta(0)
	bolt.readMeta(int64(cmp.Or(int(bolt.meta.PageBytes), os.Getpagesize())))
	if bolt.meta.PageBytes == 0 {
		return errors.New("both meta pages are damaged")
	}
	return read(bolt.visitBucket)
}

// readMeta uses the meta page at offset, if it is valid and the latest so far.
func (f *boltFile) readMeta(offset int64) {
	var meta metaPage
	encoded, hash := make([]byte, binary.Size(meta)), fnv.New64a()
	_, readErr := f.file.ReadAt(encoded, offset)
	_, decodeErr := binary.Decode(encoded, binary.NativeEndian, &meta)
	_, _ = hash.Write(encoded[pageHeaderBytes : len(encoded)-hash.Size()])
	if readErr == nil && decodeErr == nil && hash.Sum64() == meta.Checksum && meta.Transaction >= f.meta.Transaction {
		f.meta = meta
	}
}

func decodePageHeader(page []byte) (header pageHeader) {
	_, _ = binary.Decode(page[:pageHeaderBytes], binary.NativeEndian, &header)
	return header
}

func (f *boltFile) readPage(id uint64) ([]byte, error) {
	pageBytes := uint64(f.meta.PageBytes)
	page := make([]byte, pageHeaderBytes)
	if _, err := f.file.ReadAt(page, int64(id*pageBytes)); err != nil {
		return nil, fmt.Errorf("page %d: %w", id, err)
	}
	header := decodePageHeader(page)
	byteCount := (1 + uint64(header.OverflowCount)) * pageBytes
	if header.ID != id || id*pageBytes+byteCount > f.fileBytes {
		return nil, fmt.Errorf("page %d has ID %d and %d bytes, in a file of %d", id, header.ID, byteCount, f.fileBytes)
	}
	page = make([]byte, byteCount)
	_, err := f.file.ReadAt(page, int64(id*pageBytes))
	return page, err
}

// visitBucket implements bucketVisitor.
func (f *boltFile) visitBucket(name backend.Bucket, visit func(key, value []byte) error) error {
	var bucket []byte
	err := f.visitTree(f.meta.Root.RootID, map[uint64]bool{}, func(key, value []byte) error {
		if bytes.Equal(key, name.Name()) {
			bucket = value
		}
		return nil
	})
	if err != nil || bucket == nil {
		return cmp.Or(err, fmt.Errorf("bucket %q is missing", name.Name()))
	}
	if rootID := binary.NativeEndian.Uint64(bucket); rootID != 0 {
		return f.visitTree(rootID, map[uint64]bool{}, visit)
	}
	return f.visitPage(bucket[bucketHeaderBytes:], map[uint64]bool{}, visit)
}

func (f *boltFile) visitTree(id uint64, isVisited map[uint64]bool, visit func(key, value []byte) error) error {
	if isVisited[id] {
		return fmt.Errorf("page %d has two parents", id)
	}
	isVisited[id] = true
	page, err := f.readPage(id)
	if err != nil {
		return err
	}
	return f.visitPage(page, isVisited, visit)
}

func (f *boltFile) visitPage(page []byte, isVisited map[uint64]bool, visit func(key, value []byte) error) (err error) {
	header := decodePageHeader(page)
	if header.Flags != branchPageFlags && header.Flags != leafPageFlags {
		return fmt.Errorf("page %d has flags %#x", header.ID, header.Flags)
	}
	for index := 0; index < int(header.ElementCount) && err == nil; index++ {
		element := page[pageHeaderBytes+index*elementBytes:]
		if header.Flags == branchPageFlags {
			err = f.visitTree(binary.NativeEndian.Uint64(element[8:]), isVisited, visit)
			continue
		}
		keyBytes, valueBytes := binary.NativeEndian.Uint32(element[8:]), binary.NativeEndian.Uint32(element[12:])
		pair := element[binary.NativeEndian.Uint32(element[4:]):]
		err = visit(pair[:keyBytes:keyBytes], pair[keyBytes:][:valueBytes:valueBytes])
	}
	return err
}
