package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

// listedWorstCount is how many of the worst participants a report names.
const listedWorstCount = 10

// Breakdown divides video stall and audio loss by cause.
type Breakdown struct {
	VideoStall CauseTable `json:"video_stall"`
	AudioLoss  CauseTable `json:"audio_loss"`
}

// CauseShares holds what each cause adds to a share.
type CauseShares map[Cause]float64

// CauseTable divides one figure by cause.
type CauseTable struct {
	// Mean and Worst1Percent add up to the figures of the same names.
	Mean          CauseShares `json:"mean"`
	Worst1Percent CauseShares `json:"worst_1_percent"`
	// ByLinks is keyed "SENDER>RECEIVER" by profile. The entries of one receiver profile add up to its mean.
	ByLinks map[string]CauseShares `json:"by_links"`
	// Worst lists the worst participants, however briefly they were present.
	Worst []ParticipantOutcome `json:"worst_participants"`
}

// ParticipantOutcome is one participant's share of a figure.
type ParticipantOutcome struct {
	Index    int         `json:"index"`
	Identity string      `json:"identity"`
	Profile  string      `json:"profile"`
	RoomSize int         `json:"room_size"`
	Share    float64     `json:"share"`
	Quality  *float64    `json:"quality"`
	Causes   CauseShares `json:"causes"`
}

// figureSelector picks one figure of a measurement, with its causes.
type figureSelector func(m *measurement) (ratio, []attribution)

func selectStall(m *measurement) (ratio, []attribution)     { return m.video.stall, m.stallCauses }
func selectAudioLoss(m *measurement) (ratio, []attribution) { return m.audioLoss, m.lossCauses }

func (r *Report) addBreakdown(failovers []checker.Failover) {
	outages := map[*checker.Subject]checker.Spans{}
	for _, failover := range failovers {
		outages[failover.Subject] = outages[failover.Subject].Unite(findFailoverSpans(failover))
	}
	sampleInterval := checker.GetSampleInterval(r.run.Plan)
	runInParallel(len(r.measurements), func(index int) {
		r.measurements[index].findCauses(sampleInterval, outages)
	})
	r.Breakdown = Breakdown{VideoStall: r.tabulateCauses(selectStall), AudioLoss: r.tabulateCauses(selectAudioLoss)}
}

// rankMeasurements returns the participants that have the figure and were present for at least presence, worst first.
func (r *Report) rankMeasurements(selectFigure figureSelector, presence time.Duration) []*measurement {
	getShare := func(m *measurement) *float64 {
		figure, _ := selectFigure(m)
		return figure.getValue()
	}
	ranked := slices.DeleteFunc(slices.Clone(r.measurements), func(m *measurement) bool { return getShare(m) == nil || m.getPresence() < presence })
	slices.SortStableFunc(ranked, func(a, b *measurement) int { return cmp.Compare(*getShare(b), *getShare(a)) })
	return ranked
}

func (r *Report) tabulateCauses(selectFigure figureSelector) CauseTable {
	all, longPresent := r.rankMeasurements(selectFigure, 0), r.rankMeasurements(selectFigure, minPresence)
	table := CauseTable{
		Mean: averageCauses(all, selectFigure), Worst1Percent: averageCauses(longPresent[:getWorstCount(len(longPresent))], selectFigure),
		ByLinks: map[string]CauseShares{}, Worst: []ParticipantOutcome{},
	}
	receiverCounts := map[string]float64{}
	for _, m := range all {
		receiverCounts[m.Profile]++
	}
	for _, m := range all {
		figure, attributions := selectFigure(m)
		for _, entry := range attributions {
			key := entry.sender.Profile + ">" + m.Profile
			if table.ByLinks[key] == nil {
				table.ByLinks[key] = CauseShares{}
			}
			table.ByLinks[key][entry.cause] += entry.seconds / figure.whole / receiverCounts[m.Profile]
		}
	}
	for _, m := range all[:min(len(all), listedWorstCount)] {
		if figure, _ := selectFigure(m); figure.part > 0 {
			table.Worst = append(table.Worst, ParticipantOutcome{
				Index: m.Index, Identity: m.Identity, Profile: m.Profile, RoomSize: m.Room.Size, Share: *figure.getValue(),
				Quality: m.quality.getValue(), Causes: averageCauses([]*measurement{m}, selectFigure),
			})
		}
	}
	return table
}

func averageCauses(measurements []*measurement, selectFigure figureSelector) CauseShares {
	shares := CauseShares{}
	for _, m := range measurements {
		figure, attributions := selectFigure(m)
		for _, entry := range attributions {
			shares[entry.cause] += entry.seconds / figure.whole / float64(len(measurements))
		}
	}
	return shares
}

// rankCauses returns the causes, the largest first.
func (s CauseShares) rankCauses() []Cause {
	return slices.SortedFunc(maps.Keys(s), func(a, b Cause) int { return cmp.Or(cmp.Compare(s[b], s[a]), cmp.Compare(a, b)) })
}

func (s CauseShares) getTotal() (total float64) {
	for _, cause := range s.rankCauses() {
		total += s[cause]
	}
	return total
}

func (r *Report) describeBreakdown(text *textBuilder) {
	r.Breakdown.VideoStall.describe(text, "Stall", 5)
	r.Breakdown.AudioLoss.describe(text, "Audio loss", 3)
}

func (t *CauseTable) describe(text *textBuilder, name string, participantCount int) {
	const maxLinkColumns, maxCausesPerParticipant = 4, 3
	if len(t.Mean) == 0 {
		return
	}
	keys := slices.Sorted(maps.Keys(t.ByLinks))
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(t.ByLinks[b].getTotal(), t.ByLinks[a].getTotal()) })
	keys = keys[:min(len(keys), maxLinkColumns)]
	slices.Sort(keys)
	header, columns := []string{name + " by cause, %", "worst 1%", "mean"}, []CauseShares{t.Worst1Percent, t.Mean}
	if len(t.Worst1Percent) == 0 {
		header, columns = slices.Delete(header, 1, 2), columns[1:]
	}
	for _, key := range keys {
		columns = append(columns, t.ByLinks[key])
	}
	addShares := func(label string, getShare func(CauseShares) float64) {
		cells := []string{label}
		for _, column := range columns {
			cells = append(cells, fmt.Sprintf("%.3f", 100*getShare(column)))
		}
		text.addRow(cells...)
	}
	text.addRow(append(header, keys...)...)
	for _, cause := range t.Mean.rankCauses() {
		addShares(string(cause), func(shares CauseShares) float64 { return shares[cause] })
	}
	addShares("total", CauseShares.getTotal)
	for _, outcome := range t.Worst[:min(len(t.Worst), participantCount)] {
		var causes []string
		for _, cause := range outcome.Causes.rankCauses()[:min(len(outcome.Causes), maxCausesPerParticipant)] {
			causes = append(causes, fmt.Sprintf("%s %.1f", cause, 100*outcome.Causes[cause]))
		}
		text.addLine("  %s participant %d (%s, room of %d): %s", formatPercent(&outcome.Share), outcome.Index, outcome.Profile, outcome.RoomSize, strings.Join(causes, "; "))
	}
	text.addRow()
}
