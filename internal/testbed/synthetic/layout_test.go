package synthetic

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func TestSelectTiles(t *testing.T) {
	// formatRun lists members first to last, each with the given height.
	formatRun := func(first, last, height int) (text string) {
		for id := first; id <= last; id++ {
			text += fmt.Sprintf("%d:%d ", id, height)
		}
		return text
	}
	for _, test := range []struct {
		view        scenario.View
		memberCount int
		sharer      protocol.MemberID
		speakers    []protocol.MemberID
		expected    string
	}{
		{scenario.ViewGrid, 1, 0, nil, ""},
		{scenario.ViewGrid, 2, 0, nil, "2:720"},
		{scenario.ViewGrid, 2, 1, nil, "2:720"},
		{scenario.ViewGrid, 3, 0, []protocol.MemberID{3}, "2:360 3:360"},
		{scenario.ViewGrid, 10, 0, nil, formatRun(2, 10, 360)},
		{scenario.ViewGrid, 11, 0, nil, formatRun(2, 11, 180)},
		{scenario.ViewGrid, 30, 0, []protocol.MemberID{25}, formatRun(2, 16, 180) + "25:180"},
		{scenario.ViewGrid, 30, 4, nil, "4:1080 " + formatRun(2, 16, 180)},
		{scenario.ViewSpeaker, 30, 0, []protocol.MemberID{20, 9, 20, 1}, "20:720 9:180 " + formatRun(2, 7, 180)},
		{scenario.ViewSpeaker, 30, 4, nil, "4:1080 " + formatRun(2, 8, 180)},
	} {
		var members []protocol.Member
		for id := range protocol.MemberID(test.memberCount) {
			members = append(members, protocol.Member{ID: id + 1, Publishing: protocol.Publishing{Camera: true, Screen: id+1 == test.sharer}})
		}
		view := layout{view: test.view}
		for _, speaker := range test.speakers {
			view.handleSpeaker(speaker)
		}
		var tiles []string
		for _, tile := range view.selectTiles(members, 1) {
			tiles = append(tiles, fmt.Sprintf("%d:%d", tile.MemberID, tile.Height))
		}
		if actual := strings.Join(tiles, " "); actual != strings.TrimSpace(test.expected) {
			t.Errorf("%+v: actual %q", test, actual)
		}
	}
}

func TestMaxHeightCapsTiles(t *testing.T) {
	view := layout{view: scenario.ViewGrid, maxHeight: 360}
	tiles := view.selectTiles([]protocol.Member{{ID: 2, Publishing: protocol.Publishing{Camera: true}}}, 1)
	if len(tiles) != 1 || tiles[0].Height != 360 {
		t.Errorf("tiles: expected one of height 360, actual %+v", tiles)
	}
}
