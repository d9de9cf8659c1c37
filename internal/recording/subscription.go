package recording

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// tileHeight selects the highest layer of every source.
const tileHeight = 2160

func newTile(track protocol.Track) protocol.Tile {
	return protocol.Tile{Track: track, Height: tileHeight, OmitsHistory: true}
}

// chooseTiles returns the subscription if it must change: the screens, and then the cameras of the latest speakers.
func (s *session) chooseTiles(now time.Duration) (tiles []protocol.Tile, hasChanged bool) {
	for _, m := range s.members {
		for _, source := range []Source{SourceScreen, SourceCamera} {
			if m.isPublishing(source) && m.hasNotice() {
				tiles = append(tiles, newTile(protocol.Track{MemberID: m.ID, Source: protocol.Source(source)}))
			}
		}
	}
	slices.SortFunc(tiles, func(a, b protocol.Tile) int {
		return cmp.Or(cmp.Compare(b.Source, a.Source), cmp.Compare(s.members[b.MemberID].speechTime, s.members[a.MemberID].speechTime),
			cmp.Compare(a.MemberID, b.MemberID))
	})
	count := min(len(tiles), protocol.MaxVideoSlots)
	for index, tile := range tiles {
		if isExcluded := index >= count; isExcluded != (s.pauses[tile.Track] == protocol.PauseNoSlot) {
			if delete(s.pauses, tile.Track); isExcluded {
				s.pauses[tile.Track] = protocol.PauseNoSlot
			}
			s.updateReasons(now, s.members[tile.MemberID])
		}
	}
	tiles = tiles[:count]
	if count == len(s.tiles) && !slices.ContainsFunc(tiles, func(tile protocol.Tile) bool { return !slices.Contains(s.tiles, tile) }) {
		return nil, false
	}
	s.tiles = tiles
	return tiles, true
}

// handleSlots ignores the tiles of an earlier subscription.
func (s *session) handleSlots(now time.Duration, slots protocol.Slots) {
	for _, state := range slots.Tiles {
		if m := s.members[state.MemberID]; m != nil && slices.Contains(s.tiles, newTile(state.Track)) {
			s.pauses[state.Track] = state.Paused
			s.updateReasons(now, m)
		}
	}
}
