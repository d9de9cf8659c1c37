package main

import (
	"slices"

	"github.com/livekit/protocol/livekit"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

// room translates LiveKit's participants and tracks into a roster and tiles.
type room struct {
	client  *client
	ownID   protocol.MemberID
	members []protocol.Member
	// memberIDs and tracks are keyed by SID.
	memberIDs map[string]protocol.MemberID
	tracks    map[string]*remoteTrack
	tiles     []protocol.Tile
}

// remoteTrack is audio if its Source is empty.
type remoteTrack struct {
	protocol.Track
	isSubscribed, isPaused bool
	height                 int
}

func (r *room) getMemberID(sid string) protocol.MemberID {
	if r.memberIDs[sid] == 0 {
		r.memberIDs[sid] = protocol.MemberID(len(r.memberIDs) + 1)
	}
	return r.memberIDs[sid]
}

func (r *room) handleJoin(join *livekit.JoinResponse) {
	r.ownID = r.getMemberID(join.GetParticipant().GetSid())
	r.client.config.HandleEvent(sdk.Joined{MemberID: r.ownID})
	r.handleParticipants(join.GetOtherParticipants())
}

func (r *room) handleParticipants(participants []*livekit.ParticipantInfo) {
	for _, participant := range participants {
		member := protocol.Member{ID: r.getMemberID(participant.GetSid()), Identity: participant.GetIdentity()}
		r.members = slices.DeleteFunc(r.members, func(other protocol.Member) bool { return other.ID == member.ID })
		if member.ID == r.ownID || participant.GetState() == livekit.ParticipantInfo_DISCONNECTED {
			continue
		}
		for _, info := range participant.GetTracks() {
			track := protocol.Track{MemberID: member.ID}
			if info.GetSource() == livekit.TrackSource_CAMERA {
				member.Publishing.Camera, track.Source = true, protocol.SourceCamera
			} else if info.GetSource() == livekit.TrackSource_SCREEN_SHARE {
				member.Publishing.Screen, track.Source = true, protocol.SourceScreen
			}
			if r.tracks[info.GetSid()] == nil {
				r.tracks[info.GetSid()] = &remoteTrack{Track: track}
			}
		}
		r.members = append(r.members, member)
	}
	slices.SortFunc(r.members, func(a, b protocol.Member) int { return int(a.ID) - int(b.ID) })
	r.client.config.HandleEvent(sdk.RosterChanged{})
	r.updateSubscriptions()
}

// updateSubscriptions takes all audio and the video that is shown. Video that
// is no longer shown is disabled, as LiveKit's adaptive stream does.
func (r *room) updateSubscriptions() {
	var added []string
	for sid, track := range r.tracks {
		height := 0
		if index := slices.IndexFunc(r.tiles, func(tile protocol.Tile) bool { return tile.Track == track.Track }); index >= 0 {
			height = r.tiles[index].Height
		}
		if !track.isSubscribed && (track.Source == "" || height > 0) {
			track.isSubscribed, added = true, append(added, sid)
		}
		if height != track.height {
			track.height = height
			settings := &livekit.UpdateTrackSettings{TrackSids: []string{sid}, Disabled: height == 0, Width: uint32(height * 16 / 9), Height: uint32(height)}
			r.client.send(&livekit.SignalRequest{Message: &livekit.SignalRequest_TrackSetting{TrackSetting: settings}})
		}
	}
	if len(added) > 0 {
		subscription := &livekit.UpdateSubscription{TrackSids: added, Subscribe: true}
		r.client.send(&livekit.SignalRequest{Message: &livekit.SignalRequest_Subscription{Subscription: subscription}})
	}
}

func (r *room) handleStreamStates(states []*livekit.StreamStateInfo) {
	for _, state := range states {
		if track := r.tracks[state.GetTrackSid()]; track != nil {
			track.isPaused = state.GetState() == livekit.StreamState_PAUSED
		}
	}
	var slots protocol.Slots
	for _, track := range r.tracks {
		if track.isPaused {
			slots.Tiles = append(slots.Tiles, protocol.TileState{Track: track.Track, Slot: -1, Paused: protocol.PauseDownlink})
		}
	}
	r.client.config.HandleEvent(sdk.SlotsChanged{Slots: slots})
}

func (r *room) handleSpeakers(speakers []*livekit.SpeakerInfo) {
	if index := slices.IndexFunc(speakers, (*livekit.SpeakerInfo).GetActive); index >= 0 {
		r.client.config.HandleEvent(sdk.SpeakersChanged{Speakers: protocol.Speakers{Dominant: r.getMemberID(speakers[index].GetSid())}})
	}
}
