package protocol

// Union returns the sources that are on in p or in other.
func (p Publishing) Union(other Publishing) Publishing {
	return Publishing{p.Microphone || other.Microphone, p.Camera || other.Camera, p.Screen || other.Screen}
}

// Subtract returns the sources that are on in p and off in other.
func (p Publishing) Subtract(other Publishing) Publishing {
	return Publishing{p.Microphone && !other.Microphone, p.Camera && !other.Camera, p.Screen && !other.Screen}
}

// GetAllSources returns the Publishing with every source on.
func GetAllSources() Publishing { return Publishing{true, true, true} }

// Intersect returns the sources that are on in both p and other.
func (p Publishing) Intersect(other Publishing) Publishing { return p.Subtract(p.Subtract(other)) }

// SourceVersions holds one roster version for each source.
type SourceVersions struct {
	Microphone uint64 `json:"microphone,omitempty"`
	Camera     uint64 `json:"camera,omitempty"`
	Screen     uint64 `json:"screen,omitempty"`
}

// SetVersion assigns version to each of sources.
func (v *SourceVersions) SetVersion(sources Publishing, version uint64) {
	if sources.Microphone {
		v.Microphone = version
	}
	if sources.Camera {
		v.Camera = version
	}
	if sources.Screen {
		v.Screen = version
	}
}

// GetLaterSources returns the sources whose version is higher in v than in other.
func (v SourceVersions) GetLaterSources(other SourceVersions) Publishing {
	return Publishing{v.Microphone > other.Microphone, v.Camera > other.Camera, v.Screen > other.Screen}
}

// GetAppliedVersion returns the Applied.RosterVersion of a client at rosterVersion. unlisted holds the sources
// that it sends although its roster entry shows them as off. Each overrides only the mutes up to its version in v.
func (v SourceVersions) GetAppliedVersion(unlisted Publishing, rosterVersion uint64) uint64 {
	if unlisted.Microphone {
		rosterVersion = min(rosterVersion, v.Microphone)
	}
	if unlisted.Camera {
		rosterVersion = min(rosterVersion, v.Camera)
	}
	if unlisted.Screen {
		rosterVersion = min(rosterVersion, v.Screen)
	}
	return rosterVersion
}
