package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
)

//go:embed report.html
var htmlSource string

var htmlTemplate = template.Must(template.New("report").Parse(htmlSource))

// The geometry of a chart, in SVG units. report.html shares plotWidth and plotHeight.
const (
	plotWidth     = 1000
	plotHeight    = 180
	tileRowHeight = 14
	// Rates are plotted on a logarithmic axis.
	minPlottedRate = 50 * bwe.Kbps
	maxPlottedRate = 25 * bwe.Mbps

	plottedWorstCount    = 3
	plottedLowVideoCount = 10
)

const slowLinkTitle = "missing while a link was under 300 kbps"

type htmlPage struct {
	Title, Summary       string
	TimeTicks, RateTicks []chartMark
	Faults               []chartMark
	Charts               []chart
}

// chart plots one participant. Each line is the points of an SVG polyline.
type chart struct {
	Title, Figures           string
	TrueRate, Estimate, Sent string
	Rows                     []chartRow
	// AxisY is where the time axis is labelled, below the rows.
	AxisY int
}

// chartRow is a strip that shows the states of one tile, or lost audio, over time.
type chartRow struct {
	Label  string
	Y      int
	Blocks []chartBlock
}

type chartBlock struct {
	X, Width     float64
	Class, Title string
}

type chartMark struct {
	Position float64
	Label    string
}

// WriteHTML writes a self-contained page with the summary, and with plots of the worst and median participants.
func (r *Report) WriteHTML(writer io.Writer) error {
	var summary strings.Builder
	if err := r.WriteSummary(&summary); err != nil {
		return err
	}
	page := htmlPage{Title: fmt.Sprintf("%s (%s, seed %d)", r.Scenario, r.Driver, r.Seed), Summary: summary.String()}
	const timeTickCount = 10
	for tick := range timeTickCount + 1 {
		at := r.run.Plan.Duration * time.Duration(tick) / timeTickCount
		page.TimeTicks = append(page.TimeTicks, chartMark{r.mapTime(at), fmt.Sprintf("%g s", at.Seconds())})
	}
	for _, rate := range []bwe.Bitrate{100 * bwe.Kbps, 300 * bwe.Kbps, bwe.Mbps, 3 * bwe.Mbps, 10 * bwe.Mbps} {
		page.RateTicks = append(page.RateTicks, chartMark{mapRate(rate), fmt.Sprintf("%g Mbps", float64(rate)/float64(bwe.Mbps))})
	}
	for _, fault := range r.run.Faults {
		if len(fault.Nodes) > 0 {
			page.Faults = append(page.Faults, chartMark{r.mapTime(fault.At), fmt.Sprintf("%s %v", fault.Action, fault.Nodes)})
		}
	}

	ranked := r.rankMeasurements(selectStall, 0)
	byProfile := map[string][]*measurement{}
	for rank, m := range ranked {
		byProfile[m.Profile] = append(byProfile[m.Profile], m)
		if rank < plottedWorstCount {
			page.Charts = append(page.Charts, r.buildChart(fmt.Sprintf("Worst stall, rank %d", rank+1), m))
		}
	}
	for rank, m := range r.listLowVideo() {
		if rank < plottedLowVideoCount && !slices.Contains(ranked[:min(len(ranked), plottedWorstCount)], m) {
			page.Charts = append(page.Charts, r.buildChart(fmt.Sprintf("Least video, rank %d", rank+1), m))
		}
	}
	for _, profile := range r.run.Plan.Scenario.Links {
		if members := byProfile[profile.Name]; len(members) > 0 {
			page.Charts = append(page.Charts, r.buildChart("Median stall on "+profile.Name, members[len(members)/2]))
		}
	}
	return htmlTemplate.Execute(writer, page)
}

func (r *Report) mapTime(at time.Duration) float64 {
	return roundCoordinate(plotWidth * min(1, at.Seconds()/r.DurationSeconds))
}

func mapRate(rate bwe.Bitrate) float64 {
	clamped := float64(max(minPlottedRate, min(rate, maxPlottedRate)))
	return roundCoordinate(plotHeight * math.Log(float64(maxPlottedRate)/clamped) / math.Log(float64(maxPlottedRate/minPlottedRate)))
}

func roundCoordinate(value float64) float64 { return math.Round(value*10) / 10 }

func (r *Report) buildChart(title string, m *measurement) chart {
	interval := checker.GetSampleInterval(r.run.Plan)
	var trueRate, estimate, sent strings.Builder
	for index := int(m.JoinAt / interval); index < len(m.Record.Samples); index++ {
		sample, span := &m.Record.Samples[index], getSampleSpan(index, interval)
		addPoint := func(line *strings.Builder, rate bwe.Bitrate) {
			fmt.Fprintf(line, "%g,%g ", r.mapTime(getMidpoint(span)), mapRate(rate))
		}
		addPoint(&trueRate, m.Down.Rate.GetMeanRate(span.Start, span.End))
		addPoint(&sent, getSentRate(sample, interval))
		if sample.EstimateKbps > 0 {
			addPoint(&estimate, bwe.Bitrate(sample.EstimateKbps)*bwe.Kbps)
		}
	}
	result := chart{
		Title: title + ": " + describeLink(m.Subject), TrueRate: trueRate.String(), Estimate: estimate.String(), Sent: sent.String(),
		Figures: fmt.Sprintf("Video stall %s, audio loss %s, quality %s, room of %d, present for %.0f s.",
			formatPercent(m.video.stall.getValue()), formatPercent(m.audioLoss.getValue()), formatPercent(m.quality.getValue()), m.Room.Size, m.getPresence().Seconds()),
		AxisY: plotHeight + tileRowHeight/2,
	}
	addRow := func(label string, blocks []chartBlock) {
		result.Rows = append(result.Rows, chartRow{label, result.AxisY, blocks})
		result.AxisY += tileRowHeight
	}
	for _, tile := range m.Tiles {
		addRow(fmt.Sprintf("%s %d (%s)", tile.Source, tile.Sender.Index, tile.Sender.Profile), r.buildTileBlocks(m, tile))
	}
	var lostAudio []chartBlock
	for _, span := range m.slowLostAudio {
		lostAudio = append(lostAudio, r.buildBlock(span, "slow", slowLinkTitle))
	}
	for _, entry := range m.lossCauses {
		lostAudio = append(lostAudio, r.buildBlock(entry.Span, "stall", string(entry.cause)))
	}
	addRow("lost audio", lostAudio)
	return result
}

// buildTileBlocks draws the layers where they played, then the gaps on slow links, the pauses and the stalls.
func (r *Report) buildTileBlocks(m *measurement, tile *checker.TileView) (blocks []chartBlock) {
	shown := tile.Subscribed.Clip(m.window.Intersect(tile.Sender.Sending))
	addBlocks := func(span checker.Span, class, title string) {
		for _, part := range shown.Clip(span) {
			blocks = append(blocks, r.buildBlock(part, class, title))
		}
	}
	gaps := findGaps(m.Subject, tile, tile.Playing.Shift(getPlayoutOffset(tile)))
	for index, step := range tile.Layers {
		span := checker.Span{Start: step.At, End: m.window.End}
		if index+1 < len(tile.Layers) {
			span.End = tile.Layers[index+1].At
		}
		for _, part := range (checker.Spans{span}).Subtract(gaps) {
			if step.Value == testmedia.FallbackLayer {
				addBlocks(part, "fallback", "fallback stream")
			} else {
				addBlocks(part, fmt.Sprintf("layer%d", step.Value), fmt.Sprintf("layer %d", step.Value))
			}
		}
	}
	_, slow := m.getPairTime(tile.Sender)
	for _, gap := range gaps.Intersect(slow) {
		addBlocks(gap, "slow", slowLinkTitle)
	}
	for _, pause := range tile.Pauses {
		addBlocks(pause.Span, "paused", "paused: "+string(pause.Reason))
	}
	for _, entry := range m.stallCauses {
		if entry.tile == tile {
			addBlocks(entry.Span, "stall", string(entry.cause))
		}
	}
	return blocks
}

func (r *Report) buildBlock(span checker.Span, class, title string) chartBlock {
	const minVisibleWidth = 0.3
	start := r.mapTime(span.Start)
	return chartBlock{
		X: start, Width: max(minVisibleWidth, roundCoordinate(r.mapTime(span.End)-start)), Class: class,
		Title: fmt.Sprintf("%.2f to %.2f s, %s", span.Start.Seconds(), span.End.Seconds(), title),
	}
}
