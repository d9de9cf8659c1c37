package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"image"
	"io"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/recording"
	"github.com/curvato/steadycall/internal/recording/webm"
	"github.com/curvato/steadycall/protocol"
)

const (
	frameRate = 30
	// blackLuma and neutralChroma make a black pixel.
	blackLuma, neutralChroma = 16, 128
)

// grid arranges the videos. Its pictures have a plane of luma, and two of chroma with half the width and height.
type grid struct {
	size, cellSize image.Point
	cells          []*cell
}

// cellKey names one cell. A member who joins again keeps it. memberID is set only without an identity.
type cellKey struct {
	identity string
	memberID protocol.MemberID
	source   recording.Source
}

// cell shows the latest of its files that has started.
type cell struct {
	origin image.Point
	// files have not started yet, and are ordered by their starts.
	files  []file
	player *player
	// isBlack means that the grid's picture has nothing in the cell.
	isBlack bool
}

func newGrid(videos []file, height int) *grid {
	g, cells := &grid{size: image.Pt(height*16/9&^1, height)}, map[cellKey]*cell{}
	for _, video := range videos {
		key := cellKey{identity: video.Identity, source: video.Source}
		if key.identity == "" {
			key.memberID = video.MemberID
		}
		if cells[key] == nil {
			cells[key] = &cell{isBlack: true}
			g.cells = append(g.cells, cells[key])
		}
		cells[key].files = append(cells[key].files, video)
	}
	// A cell has at least 2 by 2 pixels.
	columnCount := min(max(int(math.Ceil(math.Sqrt(float64(len(g.cells))))), 1), height/2)
	g.cells = g.cells[:min(len(g.cells), columnCount*columnCount)]
	g.cellSize = image.Pt(g.size.X/columnCount&^1, height/columnCount&^1)
	top := (height - (len(g.cells)+columnCount-1)/columnCount*g.cellSize.Y) / 2 &^ 1
	for index, c := range g.cells {
		c.origin = image.Pt(index%columnCount*g.cellSize.X, top+index/columnCount*g.cellSize.Y)
		slices.SortStableFunc(c.files, compareStarts)
	}
	return g
}

func (g *grid) getInputArguments() []string {
	return []string{"-f", "rawvideo", "-pixel_format", "yuv420p", "-video_size", fmt.Sprintf("%dx%d", g.size.X, g.size.Y), "-framerate", fmt.Sprint(frameRate)}
}

func newBlackPicture(size image.Point) []byte {
	lumaSize := size.X * size.Y
	return append(slices.Repeat([]byte{blackLuma}, lumaSize), slices.Repeat([]byte{neutralChroma}, lumaSize/2)...)
}

// drawCell copies a picture of cellSize into one of the grid.
func (g *grid) drawCell(destination, source []byte, origin image.Point) {
	for _, divisor := range [...]int{1, 2, 2} {
		size, cellSize, start := g.size.Div(divisor), g.cellSize.Div(divisor), origin.Div(divisor)
		for row := range cellSize.Y {
			copy(destination[(start.Y+row)*size.X+start.X:], source[row*cellSize.X:][:cellSize.X])
		}
		destination, source = destination[size.X*size.Y:], source[cellSize.X*cellSize.Y:]
	}
}

// writePictures writes those of duration, in the format of getInputArguments.
func (g *grid) writePictures(ctx context.Context, duration time.Duration, output io.Writer) error {
	defer func() {
		for _, c := range g.cells {
			c.stopPlayer()
		}
	}()
	picture, black := newBlackPicture(g.size), newBlackPicture(g.cellSize)
	for index := range (duration.Milliseconds()*frameRate + 999) / 1000 {
		now := time.Duration(index) * time.Second / frameRate
		for _, c := range g.cells {
			shown, isNew, err := c.getPicture(ctx, now, g.cellSize)
			if err != nil {
				return err
			}
			if shown == nil && !c.isBlack {
				g.drawCell(picture, black, c.origin)
			} else if shown != nil && (isNew || c.isBlack) {
				g.drawCell(picture, shown, c.origin)
			}
			c.isBlack = shown == nil
		}
		if _, err := output.Write(picture); err != nil {
			return err
		}
	}
	return nil
}

func (c *cell) stopPlayer() {
	if c.player != nil {
		c.player.decoder.stopProcess()
	}
}

// getPicture returns nil while the cell is empty. now must not fall.
func (c *cell) getPicture(ctx context.Context, now time.Duration, size image.Point) (picture []byte, isNew bool, err error) {
	for ; len(c.files) > 0 && c.files[0].startTime <= now; c.files = c.files[1:] {
		c.stopPlayer()
		if c.player, err = startPlayer(ctx, c.files[0], size); err != nil {
			return nil, false, err
		}
	}
	if c.player == nil {
		return nil, false, nil
	}
	if isNew, err = c.player.advanceTo(now); c.player.isHiddenAt(now) {
		return nil, false, err
	}
	return c.player.picture, isNew, err
}

// player reads the pictures of one file, scaled to its cell.
type player struct {
	file
	decoder *decoder
	// reader is nil after the last picture.
	reader *webm.StreamReader
	// picture is nil before the first. next is due at nextTime.
	picture, next []byte
	nextTime      time.Duration
	pictureSize   int
	// hidden has the remaining periods in which the video is off or left out. In other gaps its last picture stays.
	hidden []recording.Gap
}

func startPlayer(ctx context.Context, video file, size image.Point) (*player, error) {
	// Each side is even, and has at least 2 pixels.
	filter := fmt.Sprintf("scale='max(2,trunc(min(%d,%d*a)/2)*2)':'max(2,trunc(min(%[2]d,%[1]d/a)/2)*2)':eval=frame,pad=%[1]d:%[2]d:-1:-1:eval=frame", size.X, size.Y)
	started, err := startDecoder(ctx, video.path, "webm", "-vf", filter, "-pix_fmt", "yuv420p", "-c:v", "rawvideo", "-enc_time_base", "1:1000", "-f", "matroska")
	if err != nil {
		return nil, err
	}
	p := &player{file: video, decoder: started, reader: webm.NewStreamReader(started.Reader), pictureSize: size.X * size.Y * 3 / 2, hidden: listHiddenPeriods(video.Gaps)}
	return p, p.readNext()
}

// listHiddenPeriods returns disjoint periods in ascending order. Each includes the wait for the first new picture.
func listHiddenPeriods(gaps []recording.Gap) (hidden []recording.Gap) {
	for _, gap := range slices.SortedStableFunc(slices.Values(gaps), func(a, b recording.Gap) int { return cmp.Compare(a.StartMillis, b.StartMillis) }) {
		if last := len(hidden) - 1; last >= 0 && gap.StartMillis <= hidden[last].EndMillis {
			hidden[last].EndMillis = max(hidden[last].EndMillis, gap.EndMillis)
		} else if gap.Reason == recording.GapOff || gap.Reason == recording.GapLeft || gap.Reason == recording.GapNoSlot {
			hidden = append(hidden, gap)
		}
	}
	return hidden
}

func (p *player) isHiddenAt(now time.Duration) bool {
	for len(p.hidden) > 0 && p.hidden[0].EndMillis < now.Milliseconds() {
		p.hidden = p.hidden[1:]
	}
	return len(p.hidden) > 0 && p.hidden[0].StartMillis <= now.Milliseconds()
}

// advanceTo makes the latest picture until now the present one.
func (p *player) advanceTo(now time.Duration) (isNew bool, err error) {
	for err == nil && p.reader != nil && p.nextTime <= now {
		p.picture, p.next, isNew = p.next, p.picture, true
		err = p.readNext()
	}
	return isNew, err
}

func (p *player) readNext() error {
	frame, err := p.reader.ReadFrame(p.next)
	if err != nil {
		p.reader = nil
		// A process whose output cannot be parsed would never exit.
		if !errors.Is(err, io.EOF) {
			_, _ = io.Copy(io.Discard, p.decoder)
			return cmp.Or(p.decoder.waitForExit(), fmt.Errorf("decode %s: %w", p.path, err))
		}
		return p.decoder.waitForExit()
	}
	if p.next, p.nextTime = frame.Data, p.startTime+frame.Time; len(p.next) != p.pictureSize {
		return fmt.Errorf("decode %s: a picture has %d bytes, expected %d", p.path, len(p.next), p.pictureSize)
	}
	return nil
}
