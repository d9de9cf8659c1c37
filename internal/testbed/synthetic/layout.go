package synthetic

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// The layouts' tile counts and heights.
const (
	maxGridTiles       = 16
	maxMediumGridTiles = 9
	maxSpeakerTiles    = 8

	screenHeight = 1080
	largeHeight  = 720
	mediumHeight = 360
	smallHeight  = 180
)

// layout chooses the tiles of a view. When there are more cameras than tiles it
// shows the most recent speakers, and then the earliest members.
type layout struct {
	view scenario.View
	// maxHeight caps every tile; zero means no cap.
	maxHeight int
	// speakers lists the dominant speakers, the most recent last.
	speakers []protocol.MemberID
}

func (l *layout) handleSpeaker(dominant protocol.MemberID) {
	l.speakers = append(slices.DeleteFunc(l.speakers, func(id protocol.MemberID) bool { return id == dominant }), dominant)
}

// selectTiles returns the tiles for a roster in join order, the most important first.
func (l *layout) selectTiles(members []protocol.Member, self protocol.MemberID) []checker.ShownTile {
	var tiles []checker.ShownTile
	addTile := func(member protocol.Member, source protocol.Source, height int) {
		height = min(height, cmp.Or(l.maxHeight, height))
		track := protocol.Track{MemberID: member.ID, Source: source}
		tiles = append(tiles, checker.ShownTile{Tile: protocol.Tile{Track: track, Height: height}, Identity: member.Identity})
	}
	var cameras []protocol.Member
	for _, member := range members {
		if member.ID != self && member.Publishing.Camera {
			cameras = append(cameras, member)
		}
		if member.ID != self && member.Publishing.Screen && len(tiles) == 0 {
			addTile(member, protocol.SourceScreen, screenHeight)
		}
	}
	hasScreen, isGrid := len(tiles) > 0, l.view == scenario.ViewGrid
	slices.SortStableFunc(cameras, func(a, b protocol.Member) int {
		return cmp.Compare(slices.Index(l.speakers, b.ID), slices.Index(l.speakers, a.ID))
	})
	if isGrid {
		cameras = cameras[:min(len(cameras), maxGridTiles-len(tiles))]
		// Tiles of a grid keep their order when the speaker changes.
		slices.SortFunc(cameras, func(a, b protocol.Member) int { return cmp.Compare(a.ID, b.ID) })
	} else {
		cameras = cameras[:min(len(cameras), maxSpeakerTiles-len(tiles))]
	}
	for position, member := range cameras {
		height := smallHeight
		switch {
		case hasScreen:
		case len(cameras) == 1, !isGrid && position == 0:
			height = largeHeight
		case isGrid && len(cameras) <= maxMediumGridTiles:
			height = mediumHeight
		}
		addTile(member, protocol.SourceCamera, height)
	}
	return tiles
}
