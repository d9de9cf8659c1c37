package roster

import "github.com/curvato/steadycall/protocol"

// ApplyMute returns the record after an administrator has muted sources in the change with the given version.
func (r Record) ApplyMute(sources protocol.Publishing, version uint64) Record {
	r.MuteVersions.SetVersion(sources, version)
	r.setSources(r.GetRequestedSources(), r.WithheldSources.Union(sources))
	return r
}

// ApplyUpdate returns the record after update, which must have RequestVersions unless its Sequence is outdated.
// A source stays off if it was muted after the member asked for it.
func (r Record) ApplyUpdate(update protocol.Update) Record {
	if update.Sequence > r.UpdateSequence {
		r.UpdateSequence = update.Sequence
		withheld := r.MuteVersions.GetLaterSources(*update.RequestVersions).Union(r.GetForbiddenSources())
		if !r.Rights.CanPublish {
			// The update may have been accepted for a waiting guest, whose admission has committed since.
			withheld = protocol.GetAllSources()
		}
		r.setSources(update.Publishing, withheld)
	}
	return r
}

// GetForbiddenSources returns those that a host or the waiting room keeps the member from turning on.
func (r Record) GetForbiddenSources() protocol.Publishing {
	if r.IsWaiting || r.DemotedRights.CanPublish {
		return protocol.GetAllSources()
	}
	return r.BlockedSources
}

// GetRequestedSources returns the sources that are on in the member's latest update or join.
func (r Record) GetRequestedSources() protocol.Publishing {
	return r.Publishing.Union(r.WithheldSources)
}

func (r *Record) setSources(requested, muted protocol.Publishing) {
	r.Publishing = requested.Subtract(muted)
	r.WithheldSources = requested.Subtract(r.Publishing)
}
