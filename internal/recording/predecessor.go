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

// notePredecessor lists the time in which the recording had no recorder. heardTime is the last sign of life of the
// previous one. Unless isKnown, that may have been earlier, and only a manifest in the same output directory can tell.
func (s *session) notePredecessor(heardTime time.Duration, isKnown bool) {
	periods := s.coverage.periods[GapInterruption]
	if len(*periods) > 0 && (*periods)[0].start < 0 {
		return
	}
	startTime := heardTime - maxCrashLoss
	if previous := s.findPredecessor(); previous != nil {
		// Its own gaps are complete until then.
		endTime := previous.StartTime.Sub(s.manifest.StartTime) + time.Duration(previous.DurationMillis)*time.Millisecond - maxProofDelay
		if endTime > startTime || !isKnown {
			startTime = endTime
		}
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
