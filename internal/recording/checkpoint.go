package recording

import (
	"cmp"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/recording/webm"
)

// checkpoint makes the files durable, and then the manifest that describes them. It runs beside the session, so that a
// slow disk delays no subscription.
type checkpoint struct {
	syncs map[*track]*webm.PendingSync
	// done gets the first error, or nil.
	done chan error
}

// startCheckpoint stores the state at now.
func (s *session) startCheckpoint(now time.Duration) (err error) {
	started := &checkpoint{syncs: map[*track]*webm.PendingSync{}, done: make(chan error, 1)}
	for _, m := range s.members {
		for _, t := range m.tracks {
			if err = cmp.Or(err, t.flush()); t.writer != nil && t.writer.NeedsSync() {
				started.syncs[t] = t.writer.PrepareSync()
			}
		}
	}
	if err != nil {
		return err
	}
	s.updateManifest(now)
	manifest := s.manifest
	s.checkpoint = started
	go func() {
		err := started.syncFiles()
		if err == nil {
			err = s.directory.writeManifest(&manifest)
		}
		if err == nil {
			s.storedTime.Store(int64(s.startTime.Add(now)))
		}
		started.done <- err
	}()
	return nil
}

// syncFiles runs concurrent syncs, which a file system commits together.
func (c *checkpoint) syncFiles() (err error) {
	var group sync.WaitGroup
	for _, pending := range c.syncs {
		group.Go(pending.Run)
	}
	group.Wait()
	for _, pending := range c.syncs {
		err = cmp.Or(err, pending.Err)
	}
	return err
}

// waitForCheckpoint returns the result of the one in progress, if any.
func (s *session) waitForCheckpoint() error {
	if s.checkpoint == nil {
		return nil
	}
	err := <-s.checkpoint.done
	for t, pending := range s.checkpoint.syncs {
		if t.writer != nil {
			t.failure = cmp.Or(t.failure, t.writer.CompleteSync(pending))
		}
	}
	s.checkpoint = nil
	return err
}
