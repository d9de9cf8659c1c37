package compose

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"time"
)

const (
	// soundFormat has samplesPerSecond of sampleSize bytes, both channels counted.
	samplesPerSecond, sampleSize = 2 * 48_000, 4
	// mixInterval is the sound that is mixed at once.
	mixInterval = time.Second
	// maxDecodedSounds bounds the processes that decode sound at once. More files are mixed in several passes.
	maxDecodedSounds = 32
)

var soundFormat = []string{"-f", "f32le", "-ar", "48000", "-ac", "2"}

func convertToSamples(duration time.Duration) int64 {
	return duration.Milliseconds() * (samplesPerSecond / 1000)
}

// countConcurrent returns the most of sounds that writeMix decodes at once. They are ordered by their starts.
func countConcurrent(sounds []file) (maxCount int) {
	var endTimes []time.Duration
	for _, sound := range sounds {
		endTimes = slices.DeleteFunc(endTimes, func(endTime time.Duration) bool { return endTime+mixInterval < sound.startTime })
		endTimes = append(endTimes, sound.endTime)
		if maxCount = max(maxCount, len(endTimes)); maxCount > maxDecodedSounds {
			break
		}
	}
	return maxCount
}

// premixSounds returns files with the same mix, ordered by their starts, of which at most maxDecodedSounds overlap.
func premixSounds(ctx context.Context, sounds []file, workDirectory string) ([]file, error) {
	slices.SortStableFunc(sounds, compareStarts)
	for pass := 0; countConcurrent(sounds) > maxDecodedSounds; pass++ {
		var mixes []file
		for group := range slices.Chunk(sounds, maxDecodedSounds) {
			mix := file{path: filepath.Join(workDirectory, fmt.Sprintf("%d-%d.mka", pass, len(mixes))), startTime: group[0].startTime}
			mix.endTime = slices.MaxFunc(group, func(a, b file) int { return cmp.Compare(a.endTime, b.endTime) }).endTime
			var log lastMessage
			arguments := slices.Concat(soundFormat, []string{"-i", "pipe:3", "-c:a", "flac", "-sample_fmt", "s16", "file:" + mix.path})
			if err := runEncoder(ctx, arguments, &log, func(ctx context.Context, output io.Writer) error {
				return writeMix(ctx, group, mix.startTime, mix.endTime, output)
			}); err != nil {
				return nil, fmt.Errorf("mix %d files into %s: %w: %s", len(group), mix.path, err, log.text)
			}
			mixes = append(mixes, mix)
		}
		sounds = mixes
	}
	return sounds, nil
}

// playingSound is a file whose decoder continues at the sample of the mix with index position.
type playingSound struct {
	*decoder

	position int64
}

// writeMix writes the sum of sounds from startTime to endTime, in soundFormat. They are ordered by their starts.
func writeMix(ctx context.Context, sounds []file, startTime, endTime time.Duration, output io.Writer) error {
	var playing []*playingSound
	defer func() {
		for _, sound := range playing {
			sound.stopProcess()
		}
	}()
	sums, buffer := make([]float32, convertToSamples(mixInterval)), make([]byte, convertToSamples(mixInterval)*sampleSize)
	for ; startTime < endTime; startTime += mixInterval {
		for ; len(sounds) > 0 && sounds[0].startTime < startTime+mixInterval; sounds = sounds[1:] {
			// The filter keeps the time of the sound after a packet that cannot be decoded.
			filter := fmt.Sprintf("aresample=48000:async=1:first_pts=0,atrim=start=%f", max(startTime-sounds[0].startTime, 0).Seconds())
			started, err := startDecoder(ctx, sounds[0].path, "matroska", append([]string{"-af", filter}, soundFormat...)...)
			if err != nil {
				return err
			}
			playing = append(playing, &playingSound{started, convertToSamples(max(sounds[0].startTime, startTime))})
		}
		mixed := sums[:convertToSamples(min(mixInterval, endTime-startTime))]
		clear(mixed)
		for index := 0; index < len(playing); index++ {
			sound := playing[index]
			rest := mixed[min(sound.position-convertToSamples(startTime), int64(len(mixed))):]
			size, err := io.ReadFull(sound, buffer[:len(rest)*sampleSize])
			for offset := range size / sampleSize {
				rest[offset] += math.Float32frombits(binary.LittleEndian.Uint32(buffer[offset*sampleSize:]))
			}
			if sound.position += int64(len(rest)); err != nil {
				if err := sound.waitForExit(); err != nil {
					return err
				}
				playing, index = slices.Delete(playing, index, index+1), index-1
			}
		}
		if err := binary.Write(output, binary.LittleEndian, mixed); err != nil {
			return err
		}
	}
	return nil
}
