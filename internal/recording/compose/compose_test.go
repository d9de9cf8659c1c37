package compose

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/recording"
)

// newRecording returns a directory with white.webm, tone.webm and the manifest. The tone has an amplitude of 0.01.
func newRecording(t *testing.T, durationMillis int64, tracks ...*recording.Track) (directory string) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	directory = t.TempDir()
	runFFmpeg(t, "-f", "lavfi", "-i", "color=white:64x36:r=10:d=4", "-c:v", "libvpx", filepath.Join(directory, "white.webm"))
	runFFmpeg(t, "-f", "lavfi", "-i", "aevalsrc=0.01*sin(1000*PI*t):s=48000:c=stereo:d=1", "-c:a", "libopus", filepath.Join(directory, "tone.webm"))
	text, _ := json.Marshal(recording.Manifest{DurationMillis: durationMillis, Tracks: tracks})
	if err := os.WriteFile(filepath.Join(directory, "manifest.json"), text, 0o600); err != nil {
		t.Fatal(err)
	}
	return directory
}

func runFFmpeg(t *testing.T, arguments ...string) []byte {
	t.Helper()
	var log bytes.Buffer
	command := newCommand(t.Context(), arguments...)
	command.Stderr = &log
	output, err := command.Output()
	if err != nil {
		t.Fatalf("ffmpeg %q: %v: %s", arguments, err, log.String())
	}
	return output
}

func composeRecording(t *testing.T, directory string) (outputPath string, err error) {
	outputPath = filepath.Join(t.TempDir(), "-call.mp4")
	return outputPath, WriteVideo(t.Context(), Config{Directory: directory, OutputPath: outputPath, Height: 180})
}

func TestVideoIsHiddenInEachOfThousandsOfGaps(t *testing.T) {
	const hostileName = "../';[0:v]"
	first := &recording.Track{Identity: hostileName, Source: recording.SourceCamera, File: "white.webm", StartMillis: 1000, DurationMillis: 4000}
	first.Gaps = []recording.Gap{{StartMillis: 2000, EndMillis: 2500, Reason: recording.GapOff}, {StartMillis: 2500, EndMillis: 3000, Reason: recording.GapNoMedia}}
	// These are between two pictures of the output.
	for index := range int64(5000) {
		first.Gaps = append(first.Gaps, recording.Gap{StartMillis: 3010 + index%10*100, EndMillis: 3020 + index%10*100, Reason: recording.GapOff})
	}
	// The last picture stays in a gap of lost media, and until the member has left.
	first.Gaps = append(first.Gaps, recording.Gap{StartMillis: 6000, EndMillis: 9000, Reason: recording.GapLeft}, recording.Gap{StartMillis: 4100, EndMillis: 5900, Reason: recording.GapNoMedia})
	reloaded := &recording.Track{Identity: hostileName, Source: recording.SourceCamera, File: "white.webm", StartMillis: 7000, DurationMillis: 4000}
	outputPath, err := composeRecording(t, newRecording(t, 9000, first, reloaded))
	if err != nil {
		t.Fatal(err)
	}
	levels := runFFmpeg(t, "-i", "file:"+outputPath, "-vf", "scale=1:1", "-f", "rawvideo", "-pix_fmt", "gray", "-")
	actual := ""
	for index := frameRate / 2; index < len(levels); index += frameRate {
		actual += map[bool]string{false: ".", true: "#"}[levels[index] > 128]
	}
	if expected := ".#.###.##"; actual != expected || len(levels) != 9*frameRate {
		t.Errorf("the seconds of %d pictures show %s, expected %s in %d", len(levels), actual, expected, 9*frameRate)
	}
}

func TestMoreSoundsThanDecodersAreMixedAtTheirTimes(t *testing.T) {
	tracks := []*recording.Track{{Source: recording.SourceMicrophone, File: "tone.webm", StartMillis: 3500, DurationMillis: 1000}}
	for range maxDecodedSounds + 2 {
		tracks = append(tracks, &recording.Track{Source: recording.SourceMicrophone, File: "tone.webm", StartMillis: 1500, DurationMillis: 1000})
	}
	outputPath, err := composeRecording(t, newRecording(t, 5000, tracks...))
	if err != nil {
		t.Fatal(err)
	}
	data := runFFmpeg(t, append(append([]string{"-i", "file:" + outputPath}, soundFormat...), "-")...)
	samples := make([]float32, len(data)/sampleSize)
	_, _ = binary.Decode(data, binary.LittleEndian, samples)
	for millis, expected := range map[int]float64{1300: 0, 1600: 0.34, 2300: 0.34, 2600: 0, 3300: 0, 3600: 0.01, 4300: 0.01, 4600: 0} {
		peak := 0.0
		for _, sample := range samples[millis*samplesPerSecond/1000:][:samplesPerSecond/10] {
			peak = max(peak, float64(sample))
		}
		if math.Abs(peak-expected) > 0.002+expected/5 {
			t.Errorf("the amplitude at %d ms is %.3f, expected %.3f", millis, peak, expected)
		}
	}
	if entries, _ := os.ReadDir(filepath.Dir(outputPath)); len(entries) != 1 {
		t.Errorf("the output directory has %v, expected only the video", entries)
	}
}

func TestUndecodableOrNarrowVideoLeavesTheOthersComposed(t *testing.T) {
	var tracks []*recording.Track
	for _, name := range []string{"white.webm", "corrupt.webm", "narrow.webm", "wide.webm"} {
		tracks = append(tracks, &recording.Track{Identity: name, Source: recording.SourceCamera, File: name, DurationMillis: 1000})
	}
	directory := newRecording(t, 1000, tracks...)
	runFFmpeg(t, "-i", filepath.Join(directory, "white.webm"), "-c", "copy", "-bsf:v", "noise=amount=1", filepath.Join(directory, "corrupt.webm"))
	for name, size := range map[string]string{"narrow.webm": "4x1080", "wide.webm": "1920x4"} {
		runFFmpeg(t, "-f", "lavfi", "-i", "color=white:"+size+":r=2:d=1", "-c:v", "libvpx", filepath.Join(directory, name))
	}
	outputPath, err := composeRecording(t, directory)
	if err != nil {
		t.Fatal(err)
	}
	levels := runFFmpeg(t, "-i", "file:"+outputPath, "-vf", "crop=iw/2:ih/2:0:0,scale=1:1", "-f", "rawvideo", "-pix_fmt", "gray", "-")
	if len(levels) != frameRate || levels[frameRate/2] < 200 {
		t.Errorf("the first cell has the levels %v, expected %d white ones", levels, frameRate)
	}
}

func TestFailureNamesItsFileAndLeavesNoOutput(t *testing.T) {
	for _, source := range []recording.Source{recording.SourceCamera, recording.SourceMicrophone} {
		for _, name := range []string{"manifest.json", "absent.webm", "../white.webm"} {
			outputPath, err := composeRecording(t, newRecording(t, 2000, &recording.Track{Source: source, File: name, StartMillis: 1000, DurationMillis: 1000}))
			if entries, _ := os.ReadDir(filepath.Dir(outputPath)); !strings.Contains(fmt.Sprint(err), name) || len(entries) > 0 {
				t.Errorf("with the %s in %s, the error is %v and the output is %v, expected that name and no file", source, name, err, entries)
			}
		}
	}
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte(`{"durationMs":9000,"tracks":[{"source":"microphone","file":"1.webm","durationMs":20},` +
		`{"identity":"ada","source":"camera","file":"1.webm","startMs":5,"durationMs":20,"gaps":[{"startMs":1,"endMs":2,"reason":"off"}]}]}`))
	directory := f.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "1.webm"), nil, 0o600); err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var manifest recording.Manifest
		_ = json.Unmarshal(text, &manifest)
		videos, sounds, _ := listFiles(directory, &manifest)
		for _, listed := range append(sounds, videos...) {
			if listHiddenPeriods(listed.Gaps); !strings.HasPrefix(listed.path, directory) {
				t.Fatalf("input %q is outside %s", listed.path, directory)
			}
		}
		g := newGrid(videos, 180)
		for _, c := range g.cells {
			g.drawCell(newBlackPicture(g.size), newBlackPicture(g.cellSize), c.origin)
		}
	})
}

func TestFailureToWriteTheEndOfTheOutputIsAnError(t *testing.T) {
	directory := newRecording(t, 2010, &recording.Track{Source: recording.SourceMicrophone, File: "tone.webm", DurationMillis: 1000})
	// The output fits ffmpeg's buffer, so only its last write exceeds this limit on a file's size.
	ffmpegPath, _ := exec.LookPath("ffmpeg")
	script := fmt.Sprintf("#!/bin/sh\ntrap '' XFSZ\nulimit -f 2\nexec %q \"$@\"\n", ffmpegPath)
	if err := os.WriteFile(filepath.Join(directory, "ffmpeg"), []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", directory)
	outputPath, err := composeRecording(t, directory)
	if entries, _ := os.ReadDir(filepath.Dir(outputPath)); !strings.Contains(fmt.Sprint(err), "exit status") || len(entries) > 0 {
		t.Errorf("the error is %v and the output is %v, expected ffmpeg's failure and no file", err, entries)
	}
}
