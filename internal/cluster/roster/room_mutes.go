package roster

import "github.com/curvato/steadycall/protocol"

// RoomMutes holds the latest mute-all of each source. It is stored once, and covers every earlier member whether or not
// its source was on. So a stored Record can lack it, and each node must call ApplyTo before it uses one.
type RoomMutes struct {
	Microphone RoomMute `json:"microphone,omitzero"`
	Camera     RoomMute `json:"camera,omitzero"`
	Screen     RoomMute `json:"screen,omitzero"`
}

// RoomMute is the mute, at Version, of one source of each member that had joined by then.
type RoomMute struct {
	Version uint64 `json:"version"`
	// SenderID is exempt, or is 0. SenderVersion is that of the latest earlier mute that has covered it.
	SenderID      protocol.MemberID `json:"sender,omitzero"`
	SenderVersion uint64            `json:"senderVersion,omitzero"`
}

// getVersion returns that of the latest mute that covers the member with id, or 0.
func (m RoomMute) getVersion(id protocol.MemberID) uint64 {
	switch {
	case id == m.SenderID:
		return m.SenderVersion
	case uint64(id) < m.Version:
		return m.Version
	default:
		return 0
	}
}

// AddMute returns m after the mute of sources at version, which exempts the member with senderID.
func (m RoomMutes) AddMute(sources protocol.Publishing, version uint64, senderID protocol.MemberID) RoomMutes {
	replaceMute := func(mute *RoomMute, isSelected bool) {
		if isSelected {
			*mute = RoomMute{Version: version, SenderID: senderID, SenderVersion: mute.getVersion(senderID)}
		}
	}
	replaceMute(&m.Microphone, sources.Microphone)
	replaceMute(&m.Camera, sources.Camera)
	replaceMute(&m.Screen, sources.Screen)
	return m
}

// ApplyTo returns record with the mutes that it lacks. It is idempotent.
func (m RoomMutes) ApplyTo(record Record) Record {
	if !record.Rights.CanPublish {
		return record
	}
	own := record.MuteVersions
	record.MuteVersions = protocol.SourceVersions{
		Microphone: max(own.Microphone, m.Microphone.getVersion(record.ID)),
		Camera:     max(own.Camera, m.Camera.getVersion(record.ID)),
		Screen:     max(own.Screen, m.Screen.getVersion(record.ID)),
	}
	record.setSources(record.GetRequestedSources(), record.WithheldSources.Union(record.MuteVersions.GetLaterSources(own)))
	return record
}

// GetMutes returns the RoomMutes at GetVersion.
func (s *State) GetMutes() RoomMutes { return s.mutes }

// StageMutes replaces the RoomMutes in an update of carrier, which is a member of Staged.
func (w *Writer) StageMutes(mutes RoomMutes, carrier Record) {
	w.nextMutes = &mutes
	w.StageUpdate(mutes.ApplyTo(carrier))
}
