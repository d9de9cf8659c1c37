package member

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

const (
	// checksumInterval is half of etcd's interval between commits of its database.
	checksumInterval = 50 * time.Millisecond
	// checksumPageSize bounds the memory of the first scan, in keys.
	checksumPageSize = 10_000
)

// recordChecksums saves checksums of the key space until etcd stops. They reveal altered records in a last copy.
func (i *instance) recordChecksums() {
	writer := &recovery.ChecksumWriter{Directory: i.directory}
	for {
		err := i.followChanges(writer)
		if err == nil {
			return
		}
		i.member.config.Logger.Warn("restarting the checksums of the database", "error", err)
		select {
		case <-i.server.StoppingNotify():
			return
		case <-time.After(retryInterval):
		}
	}
}

func (i *instance) computeChecksum(revision int64) (*recovery.Checksum, error) {
	checksum, options := recovery.NewChecksum(), mvcc.RangeOptions{Rev: revision, Limit: checksumPageSize}
	for firstKey := "\x00"; ; {
		// An empty end that is not nil selects every key from the first on.
		page, err := i.server.KV().Range(context.Background(), []byte(firstKey), []byte{}, options)
		if err != nil || len(page.KVs) == 0 {
			return checksum, err
		}
		for _, record := range page.KVs {
			checksum.ApplyRecord(record)
		}
		firstKey = string(page.KVs[len(page.KVs)-1].Key) + "\x00"
	}
}

// followChanges returns nil when etcd stops.
func (i *instance) followChanges(writer *recovery.ChecksumWriter) error {
	stream := i.server.KV().NewWatchStream()
	defer stream.Close()
	revision, savedRevision := stream.Rev(), int64(0)
	checksum, err := i.computeChecksum(revision)
	if err == nil {
		_, err = stream.Watch(context.Background(), 0, []byte{0}, []byte{}, revision+1)
	}
	for ticks := time.Tick(checksumInterval); err == nil; {
		select {
		case <-i.server.StoppingNotify():
			return nil
		case response := <-stream.Chan():
			if response.CompactRevision != 0 {
				return mvcc.ErrCompacted
			}
			// A response holds whole revisions.
			for _, event := range response.Events {
				checksum.ApplyRecord(event.Kv)
				revision = event.Kv.ModRevision
			}
		case <-ticks:
			if revision > savedRevision {
				savedRevision, err = revision, writer.WriteChecksum(revision, checksum)
			}
		}
	}
	return err
}
