package recording

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
)

const composedFrameRate = 30

// cellKey names one cell of the grid. A member who joins again keeps it.
type cellKey struct {
	identity string
	source   Source
}

// BuildComposeArguments returns those with which ffmpeg mixes the recording in directory into one 16:9 video at outputPath.
// They have no text that a member has chosen, and ffmpeg overwrites no file.
func BuildComposeArguments(directory, outputPath string, height int) ([]string, error) {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	tracks := slices.DeleteFunc(manifest.Tracks, func(t *Track) bool { return t == nil || t.File == "" || t.DurationMillis == 0 })
	if len(tracks) == 0 {
		return nil, errors.New("the recording has no media")
	}
	var cells []cellKey
	for _, t := range tracks {
		if key := (cellKey{t.Identity, t.Source}); t.Source.isVideo() && !slices.Contains(cells, key) {
			cells = append(cells, key)
		}
	}
	columnCount := max(int(math.Ceil(math.Sqrt(float64(len(cells))))), 1)
	width := height * 16 / 9 &^ 1
	cellWidth, cellHeight := width/columnCount&^1, height/columnCount&^1
	top := (height - (len(cells)+columnCount-1)/columnCount*cellHeight) / 2

	arguments := []string{"-hide_banner", "-nostdin", "-n"}
	duration := formatSeconds(manifest.DurationMillis)
	filters := []string{fmt.Sprintf("color=black:%dx%d:r=%d:d=%s[grid]", width, height, composedFrameRate, duration)}
	grid, sounds := "[grid]", []string{"[silence]"}
	for index, t := range tracks {
		if !filepath.IsLocal(t.File) {
			return nil, fmt.Errorf("the manifest has file %q, expected a name within %s", t.File, directory)
		}
		// A new filter graph at each change of a picture's size would restart the grid.
		arguments = append(arguments, "-reinit_filter", "0", "-f", "webm", "-i", "file:"+filepath.Join(directory, t.File))
		if !t.Source.isVideo() {
			filters = append(filters, fmt.Sprintf("[%d:a]adelay=%d:all=1[sound%[1]d]", index, t.StartMillis))
			sounds = append(sounds, fmt.Sprintf("[sound%d]", index))
			continue
		}
		cell := slices.Index(cells, cellKey{t.Identity, t.Source})
		filters = append(filters,
			fmt.Sprintf("[%d:v]scale=%d:%d:force_original_aspect_ratio=decrease:force_divisible_by=2:eval=frame,pad=%[2]d:%[3]d:-1:-1:eval=frame,setpts=PTS+%[4]s/TB[cell%[1]d]",
				index, cellWidth, cellHeight, formatSeconds(t.StartMillis)),
			fmt.Sprintf("%s[cell%d]overlay=%d:%d:enable='%s'[grid%[2]d]", grid, index, cell%columnCount*cellWidth, top+cell/columnCount*cellHeight, formatVisibility(t)))
		grid = fmt.Sprintf("[grid%d]", index)
	}
	filters = append(filters, "anullsrc=r=48000:cl=stereo:d="+duration+"[silence]",
		fmt.Sprintf("%samix=inputs=%d:normalize=0:duration=first[mix]", strings.Join(sounds, ""), len(sounds)))
	return append(arguments, "-filter_complex", strings.Join(filters, ";"), "-map", grid, "-map", "[mix]", "-t", duration, "file:"+outputPath), nil
}

// formatVisibility returns an ffmpeg expression that is 0 while a video is off or left out. In other gaps its last picture stays.
func formatVisibility(t *Track) string {
	factors := []string{"1"}
	for index, gap := range t.Gaps {
		isHidden := gap.Reason == GapOff || gap.Reason == GapLeft || gap.Reason == GapNoSlot
		if !isHidden {
			continue
		}
		// The cell stays empty until the first new picture.
		for _, next := range t.Gaps[index+1:] {
			if next.StartMillis <= gap.EndMillis {
				gap.EndMillis = max(gap.EndMillis, next.EndMillis)
			}
		}
		factors = append(factors, fmt.Sprintf("not(between(t,%s,%s))", formatSeconds(gap.StartMillis), formatSeconds(gap.EndMillis)))
	}
	return strings.Join(factors, "*")
}

func formatSeconds(millis int64) string { return fmt.Sprintf("%.3f", float64(millis)/1000) }
