package roster

import "github.com/curvato/steadycall/protocol"

// MuteVersions holds, for each source, the version of the latest change in which someone else turned it off.
type MuteVersions struct {
	Microphone uint64 `json:"microphone,omitzero"`
	Camera     uint64 `json:"camera,omitzero"`
	Screen     uint64 `json:"screen,omitzero"`
}

func (v MuteVersions) getMutedAfter(version uint64) protocol.Publishing {
	return protocol.Publishing{
		Microphone: v.Microphone > version, Camera: v.Camera > version, Screen: v.Screen > version,
	}
}

// MuteSources turns off sources, in the change with the given version.
func (r *Record) MuteSources(sources protocol.Publishing, version uint64) {
	r.Publishing = r.Publishing.RemoveSources(sources)
	if sources.Microphone {
		r.MuteVersions.Microphone = version
	}
	if sources.Camera {
		r.MuteVersions.Camera = version
	}
	if sources.Screen {
		r.MuteVersions.Screen = version
	}
}

// GetPublishingAfter returns what the member publishes once update is applied. An
// update that has crossed a mute on the network does not undo it.
func (r *Record) GetPublishingAfter(update protocol.Update) protocol.Publishing {
	switch {
	case update.Sequence <= r.UpdateSequence || !r.Rights.CanPublish:
		return r.Publishing
	case update.RosterVersion == 0:
		return update.Publishing
	default:
		return update.Publishing.RemoveSources(r.MuteVersions.getMutedAfter(update.RosterVersion))
	}
}
