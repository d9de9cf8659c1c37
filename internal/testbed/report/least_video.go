package report

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

// lowVideoShare is the played share under which a participant is listed, whatever its stall.
const lowVideoShare = 0.5

// measurePlayedShare returns the part of all subscribed tile time that played. Unlike stall, it leaves out
// neither pauses nor slow links.
func (m *measurement) measurePlayedShare() (played ratio) {
	for _, tile := range m.Tiles {
		shown := tile.Subscribed.Clip(m.window.Intersect(tile.Sender.Sending))
		gaps := findGaps(m.Subject, tile, tile.Playing.Shift(getPlayoutOffset(tile)))
		played.add(ratio{getSeconds(shown.Subtract(gaps)), getSeconds(shown)})
	}
	return played
}

// listLowVideo returns the participants whose played share is under lowVideoShare, the lowest first.
func (r *Report) listLowVideo() []*measurement {
	low := slices.DeleteFunc(slices.Clone(r.measurements), func(m *measurement) bool {
		return m.played.part >= lowVideoShare*m.played.whole
	})
	slices.SortStableFunc(low, func(a, b *measurement) int { return cmp.Compare(*a.played.getValue(), *b.played.getValue()) })
	return low
}

func (r *Report) describeLowVideo(text *textBuilder) {
	if low := r.listLowVideo(); len(low) > 0 {
		text.addLine("  little video\t%d participants played under %.0f%% of their tile time; %s played %s",
			len(low), 100*lowVideoShare, checker.DescribeParticipant(low[0].Participant), formatPercent(low[0].played.getValue()))
	}
}
