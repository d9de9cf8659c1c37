package recording

import (
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// maxCrashLoss is the media that a crash of a recorder loses.
	maxCrashLoss = flushInterval + reorderDelay
	// maxSearchedDirectories bounds the search for a predecessor's manifest.
	maxSearchedDirectories = 200
)

// notePredecessor lists the time in which the recording had no recorder. The previous one has lived at least until
// aliveTime, and its manifest can show a later time if it is in the same output directory.
func (s *session) notePredecessor(aliveTime time.Duration) {
	periods := s.coverage.periods[GapInterruption]
	if len(*periods) > 0 && (*periods)[0].start < 0 {
		return
	}
	startTime := aliveTime - maxCrashLoss
	if previous := s.findPredecessor(); previous != nil {
		// Its own gaps are complete until then.
		endTime := previous.StartTime.Sub(s.manifest.StartTime) + time.Duration(previous.DurationMillis)*time.Millisecond - maxProofDelay
		startTime = max(startTime, endTime)
	}
	periods.addPeriod(startTime, 0)
}

// findPredecessor returns the latest other manifest of this recording in the output directory, or nil.
func (s *session) findPredecessor() *Manifest {
	outputDirectory := filepath.Dir(s.directory.path)
	// The names start with their times.
	entries, _ := os.ReadDir(outputDirectory)
	for _, entry := range slices.Backward(entries[max(len(entries)-maxSearchedDirectories, 0):]) {
		path := filepath.Join(outputDirectory, entry.Name())
		if manifest, err := ReadManifest(path); err == nil && path != s.directory.path &&
			manifest.Room == s.manifest.Room && manifest.RecordingVersion == s.manifest.RecordingVersion {
			return manifest
		}
	}
	return nil
}
