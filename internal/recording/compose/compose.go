// Package compose mixes a recording into one video.
//
// One ffmpeg process decodes each file while it plays, and one encodes the result. The grid and the mix are made here,
// so that neither a command line nor a filter graph grows with the recording. No argument has text that a member has chosen.
package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curvato/steadycall/internal/recording"
)

// Config describes one composition.
type Config struct {
	// Directory has the recording. The extension of OutputPath selects the format.
	Directory, OutputPath string
	// Height is that of the 16:9 video, in pixels.
	Height int
	// Progress gets the encoder's statistics and errors.
	Progress io.Writer
}

// WriteVideo writes config.OutputPath, which must not exist. After an error it leaves no file.
func WriteVideo(ctx context.Context, config Config) error {
	if _, err := os.Lstat(config.OutputPath); err == nil {
		return fmt.Errorf("output file %s exists", config.OutputPath)
	}
	manifest, err := recording.ReadManifest(config.Directory)
	if err != nil {
		return err
	}
	videos, sounds, err := listFiles(config.Directory, manifest)
	if err != nil {
		return err
	}
	workDirectory, err := os.MkdirTemp(filepath.Dir(config.OutputPath), ".compose-")
	if err != nil {
		return fmt.Errorf("the directory of the output file is not writable: %w", err)
	}
	defer func() { _ = os.RemoveAll(workDirectory) }()
	if sounds, err = premixSounds(ctx, sounds, workDirectory); err != nil {
		return err
	}
	grid, duration := newGrid(videos, config.Height), time.Duration(manifest.DurationMillis)*time.Millisecond
	arguments := slices.Concat([]string{"-stats"}, grid.getInputArguments(), []string{"-i", "pipe:3"}, soundFormat, []string{"-i", "pipe:4"},
		[]string{"-map", "0:v", "-map", "1:a", "file:" + config.OutputPath})
	err = runEncoder(ctx, arguments, config.Progress,
		func(ctx context.Context, output io.Writer) error { return grid.writePictures(ctx, duration, output) },
		func(ctx context.Context, output io.Writer) error { return writeMix(ctx, sounds, 0, duration, output) })
	if err != nil {
		_ = os.Remove(config.OutputPath)
	}
	return err
}

// file is one file of a recording. Its time 0 is startTime.
type file struct {
	*recording.Track

	path               string
	startTime, endTime time.Duration
}

// listFiles returns those with media.
func listFiles(directory string, manifest *recording.Manifest) (videos, sounds []file, err error) {
	for _, track := range manifest.Tracks {
		if track == nil || track.File == "" || track.DurationMillis <= 0 || track.StartMillis >= manifest.DurationMillis {
			continue
		}
		if !filepath.IsLocal(track.File) {
			return nil, nil, fmt.Errorf("the manifest has file %q, expected a name within %s", track.File, directory)
		}
		listed := file{Track: track, path: filepath.Join(directory, track.File), startTime: time.Duration(track.StartMillis) * time.Millisecond}
		listed.endTime = listed.startTime + time.Duration(track.DurationMillis)*time.Millisecond
		if _, err := os.Stat(listed.path); err != nil {
			return nil, nil, err
		}
		if track.Source.IsVideo() {
			videos = append(videos, listed)
		} else {
			sounds = append(sounds, listed)
		}
	}
	if len(videos)+len(sounds) == 0 {
		return nil, nil, errors.New("the recording has no media")
	}
	return videos, sounds, nil
}

func compareStarts(a, b file) int { return cmp.Compare(a.startTime, b.startTime) }

func newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "ffmpeg", append([]string{"-hide_banner", "-nostdin", "-loglevel", "error", "-n"}, arguments...)...)
}

// runEncoder runs ffmpeg, whose pipes from number 3 on get the output of writeInputs.
func runEncoder(ctx context.Context, arguments []string, progress io.Writer, writeInputs ...func(context.Context, io.Writer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	// Without -xerror, ffmpeg 5 exits with status 0 after it has failed to write the end of its output.
	encoder := newCommand(ctx, append([]string{"-xerror"}, arguments...)...)
	encoder.Stderr = progress
	var pipes []*os.File
	closeFiles := func(files []*os.File) {
		for _, pipe := range files {
			_ = pipe.Close()
		}
	}
	defer func() { closeFiles(slices.Concat(pipes, encoder.ExtraFiles)) }()
	for range writeInputs {
		reader, writer, err := os.Pipe()
		if err != nil {
			return err
		}
		encoder.ExtraFiles, pipes = append(encoder.ExtraFiles, reader), append(pipes, writer)
	}
	if err := encoder.Start(); err != nil {
		return fmt.Errorf("run ffmpeg: %w", err)
	}
	closeFiles(encoder.ExtraFiles)
	for index, writeInput := range writeInputs {
		group.Go(func() error {
			// The encoder's own error explains a closed pipe. After another error it must not see a regular end.
			if err := writeInput(ctx, pipes[index]); err != nil && !errors.Is(err, syscall.EPIPE) {
				return err
			}
			return pipes[index].Close()
		})
	}
	group.Go(func() error {
		if err := encoder.Wait(); err != nil {
			return fmt.Errorf("run ffmpeg: %w", err)
		}
		return nil
	})
	return group.Wait()
}
