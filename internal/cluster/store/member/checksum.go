package member

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/curvato/steadycall/internal/cluster/store/recovery"
)

const (
	// checksumInterval is half of etcd's interval between commits of its database.
	checksumInterval = 50 * time.Millisecond
	// checksumPageSize keys take under 1 ms to read. A page blocks writes to etcd's index, and occupies one core.
	checksumPageSize = 500
	// scrubInterval spaces the scans for damaged records that no client reads. Each takes about a second for 720,000 keys.
	scrubInterval = 30 * time.Second
	// A scrub leaves the cores to requests for scrubPause after each page. It stops pausing after maxScrubPacingTime,
	// so that it ends before its revision is compacted.
	scrubPause, maxScrubPacingTime = 4 * time.Millisecond, historyRetention / 2
)

var errDamagedDatabase = errors.New("the database is damaged")

// liveChecksum is the Checksum of the key space at revision.
type liveChecksum struct {
	mutex sync.RWMutex
	*recovery.Checksum
	revision int64
}

// applyEvents takes whole revisions.
func (c *liveChecksum) applyEvents(events []*mvccpb.Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, event := range events {
		c.ApplyRecord(event.Kv)
		c.revision = event.Kv.ModRevision
	}
}

// recordChecksums saves checksums of the key space until etcd stops. They reveal records that the disk has altered.
func (i *instance) recordChecksums() {
	writer := &recovery.CheckpointWriter{Directory: i.directory}
	for err := i.followChanges(writer); err != nil; err = i.followChanges(writer) {
		i.checkpoint.Store(nil)
		i.member.config.Logger.Warn("restarting the checksums of the database", "error", err)
		select {
		case <-i.server.StoppingNotify():
			return
		case <-time.After(retryInterval):
		}
	}
}

// followChanges returns nil when etcd stops.
func (i *instance) followChanges(writer *recovery.CheckpointWriter) error {
	stream := i.server.KV().NewWatchStream()
	defer stream.Close()
	checksum, savedRevision := &liveChecksum{Checksum: recovery.NewChecksum(), revision: stream.Rev()}, int64(0)
	err := i.scanRecords(checksum.revision, 0, checksum.ApplyRecord)
	if err == nil {
		i.checksum.Store(checksum)
		// An empty end that is not nil selects every key from the first on.
		_, err = stream.Watch(context.Background(), 0, []byte{0}, []byte{}, checksum.revision+1)
	}
	for ticks := time.Tick(checksumInterval); err == nil; {
		select {
		case <-i.server.StoppingNotify():
			return nil
		case response := <-stream.Chan():
			if response.CompactRevision != 0 {
				return mvcc.ErrCompacted
			}
			checksum.applyEvents(response.Events)
		case <-ticks:
			if revision := checksum.revision; revision > savedRevision {
				checkpoint := recovery.Checkpoint{Revision: revision, MaxIndex: i.server.CommittedIndex(), Sum: checksum.Sum}
				i.checkpoint.Store(&checkpoint)
				savedRevision, err = revision, writer.WriteCheckpoint(checkpoint)
			}
		}
	}
	return err
}

// scanRecords passes each key's record at revision to visit. It pauses between pages during the first pacingTime.
func (i *instance) scanRecords(revision int64, pacingTime time.Duration, visit func(*mvccpb.KeyValue)) error {
	startTime, options := time.Now(), mvcc.RangeOptions{Rev: revision, Limit: checksumPageSize}
	for firstKey := "\x00"; ; {
		page, err := i.server.KV().Range(context.Background(), []byte(firstKey), []byte{}, options)
		if err != nil || len(page.KVs) == 0 {
			return err
		}
		for _, record := range page.KVs {
			if string(record.Key) < firstKey {
				return fmt.Errorf("%w: key %q is out of order", errDamagedDatabase, record.Key)
			}
			visit(record)
			firstKey = string(record.Key) + "\x00"
		}
		if time.Since(startTime) < pacingTime {
			select {
			case <-i.server.StoppingNotify():
				return context.Canceled
			case <-time.After(scrubPause):
			}
		}
	}
}

// verifyDatabase reads every key, and compares the result with the checksum of the writes.
func (i *instance) verifyDatabase(pacingTime time.Duration) error {
	expected := i.checkpoint.Load()
	if expected == nil {
		return nil
	}
	var sum uint32
	err := i.scanRecords(expected.Revision, pacingTime, func(record *mvccpb.KeyValue) { sum += recovery.NewKeyChecksum(record).Sum })
	if err == nil && sum != expected.Sum {
		return fmt.Errorf("%w: the checksum at revision %d is %#x, expected %#x", errDamagedDatabase, expected.Revision, sum, expected.Sum)
	}
	return err
}

// scrubDatabase verifies the database until etcd stops. A damaged record makes this member alone fail the writes that compare it.
func (i *instance) scrubDatabase() {
	for {
		select {
		case <-i.server.StoppingNotify():
			return
		case <-time.After(scrubInterval):
			if err := i.verifyDatabase(maxScrubPacingTime); errors.Is(err, errDamagedDatabase) {
				i.damage.Store(&err)
			}
		}
	}
}
