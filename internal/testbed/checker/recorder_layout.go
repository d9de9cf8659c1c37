package checker

import (
	"slices"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// ShownTile is a subscribed tile with the identity of its sender.
type ShownTile struct {
	protocol.Tile
	Identity string
}

// HandleLayout records the tiles that the participant has just subscribed to.
func (r *Recorder) HandleLayout(shown []ShownTile) {
	now, members := r.getElapsed(), r.config.Member.Room.Members
	heights := make(map[*Tile]int, len(shown))
	for _, tile := range shown {
		sender, isKnown := r.senders[tile.MemberID]
		if !isKnown {
			position := slices.IndexFunc(members, func(member *scenario.Participant) bool { return member.Identity == tile.Identity })
			if position < 0 {
				continue
			}
			sender = members[position].Index
			r.senders[tile.MemberID] = sender
		}
		heights[&r.getTile(sender, tile.Source).Tile] = tile.Height
	}
	for _, tile := range r.record.Tiles {
		tile.Heights = appendStep(tile.Heights, now, heights[tile])
	}
}

func (r *Recorder) handleSlots(slots protocol.Slots) {
	reasons := make(map[*Tile]protocol.PauseReason, len(slots.Tiles))
	for _, state := range slots.Tiles {
		if sender, isKnown := r.senders[state.MemberID]; isKnown {
			reasons[&r.getTile(sender, state.Source).Tile] = state.Paused
		}
	}
	now := r.getElapsed()
	for _, tile := range r.record.Tiles {
		reason := reasons[tile]
		if count := len(tile.Pauses); count > 0 && tile.Pauses[count-1].End == scenario.Forever {
			if tile.Pauses[count-1].Reason == reason {
				continue
			}
			tile.Pauses[count-1].End = now
		}
		if reason != "" {
			tile.Pauses = append(tile.Pauses, Pause{Span{now, scenario.Forever}, reason})
		}
	}
}
