package recording

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/recording/webm"
	"github.com/curvato/steadycall/protocol"
)

// cachedDisk records what a power loss would leave of each file.
type cachedDisk struct {
	contents sync.Map
	// mediaErr fails the syncs of media files.
	mediaErr error
	// gate holds every sync while it is locked.
	gate sync.RWMutex
}

type cachedFile struct {
	*os.File
	disk *cachedDisk
}

func (f cachedFile) Sync() error {
	f.disk.gate.RLock()
	defer f.disk.gate.RUnlock()
	if f.disk.mediaErr != nil && filepath.Ext(f.Name()) == ".webm" {
		return f.disk.mediaErr
	}
	content, err := os.ReadFile(f.Name())
	f.disk.contents.Store(filepath.Base(f.Name()), content)
	return err
}

func startOnCachedDisk(t *testing.T) (*fixture, *cachedDisk) {
	f, disk := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: microphoneAndCamera}), &cachedDisk{}
	createFile := f.directory.createFile
	f.directory.createFile = func(name string) (webm.File, error) {
		file, err := createFile(name)
		return cachedFile{file.(*os.File), disk}, err
	}
	return f, disk
}

func (d *cachedDisk) restoreFile(t *testing.T, syncedName, path string) {
	content, _ := d.contents.Load(syncedName)
	data, _ := content.([]byte)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossKeepsWhatTheManifestLists(t *testing.T) {
	f, disk := startOnCachedDisk(t)
	f.runFor(4700*time.Millisecond, f.sendMedia)
	disk.restoreFile(t, "."+manifestName, filepath.Join(f.directory.path, manifestName))
	tracks := f.readManifest().Tracks
	if len(tracks) != 2 {
		t.Fatalf("%d tracks, expected 2", len(tracks))
	}
	for _, track := range tracks {
		disk.restoreFile(t, track.File, filepath.Join(f.directory.path, track.File))
		stored := time.Duration(f.checkTimes(track, 0)) * frameInterval
		if lost := f.now - time.Second - stored; lost > maxCrashLoss || stored.Milliseconds() < track.DurationMillis-frameInterval.Milliseconds() {
			t.Errorf("the %s has %s and lacks %s, expected %d ms and a loss of at most %s", track.Source, stored, lost, track.DurationMillis, maxCrashLoss)
		}
	}
}

func TestFailedSyncIsAGapAndDelaysTheWrites(t *testing.T) {
	f, disk := startOnCachedDisk(t)
	f.runFor(2500*time.Millisecond, f.sendMedia)
	if delay := f.getWriteDelay(startTime.Add(f.now)); delay > 0 {
		t.Errorf("the write delay is %s, expected none", delay)
	}
	disk.mediaErr = syscall.EIO
	f.runFor(time.Minute, f.sendMedia)
	if delay := f.getWriteDelay(startTime.Add(20 * time.Second)); delay != 16*time.Second {
		t.Errorf("the write delay is %s, expected 16s", delay)
	}
	if err := f.finish(f.now, "", f.err); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the error is %v, expected EIO", err)
	}
	for _, track := range f.readManifest().Tracks {
		if len(track.Gaps) == 0 || track.Gaps[0].StartMillis > 3020 || track.Gaps[0].Reason != GapLost {
			t.Errorf("the %s has the gaps %v, expected a loss from the sync at 3 s", track.Source, track.Gaps)
		}
	}
}

func TestSlowSyncBlocksNoInput(t *testing.T) {
	f, disk := startOnCachedDisk(t)
	f.runFor(1500*time.Millisecond, f.sendMedia)
	disk.gate.Lock()
	f.isDiskSlow = true
	f.runFor(4500*time.Millisecond, f.sendMedia)
	if delay := f.getWriteDelay(startTime.Add(f.now)); delay != 4*time.Second {
		t.Errorf("the write delay is %s, expected 4s", delay)
	}
	disk.gate.Unlock()
	for _, track := range f.finishRecording().Tracks {
		if count := f.checkTimes(track, 0); count != 300 {
			t.Errorf("the %s has %d frames, expected 300", track.Source, count)
		}
	}
}

func TestScreenSoundThatStartsInAnOutageIsAGap(t *testing.T) {
	for _, hasSound := range []bool{false, true} {
		f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Screen: true}})
		report := activity.Report{MemberID: 1, Source: activity.ScreenAudio}
		f.runFor(3*time.Second, func() {
			report.Periods = []activity.Period{{Start: startTime.Add(time.Second), End: startTime.Add(f.now)}}
			f.addReports(report)
		})
		f.runFor(4*time.Second, nil)
		f.runFor(2*time.Second, func() {
			if report.Periods = nil; hasSound {
				report.OnTime = startTime.Add(time.Second)
				audio := newAudio(1, f.now)
				audio.IsScreen = true
				f.addInput(audio)
			}
			f.addReports(report)
		})
		tracks := f.finishRecording().Tracks
		switch sound := tracks[len(tracks)-1]; {
		case (sound.Source == SourceScreenAudio) != hasSound:
			t.Errorf("with hasSound %t the last track is a %s", hasSound, sound.Source)
		case hasSound && (len(sound.Gaps) != 1 || sound.Gaps[0].StartMillis > 4050 || sound.Gaps[0].EndMillis < 7950):
			t.Errorf("the gaps are %v, expected one from 4 to 8 s", sound.Gaps)
		}
	}
}
