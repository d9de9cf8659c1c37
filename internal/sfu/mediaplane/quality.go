package mediaplane

import "github.com/curvato/steadycall/internal/media/quality"

// QualitySampled carries the samples of the sessions that a worker forwards, about every quality.LinkInterval.
type QualitySampled struct{ Samples []SessionSample }

// SessionSample is the result of forwarder.Participant.TakeSample for the session with Key.
type SessionSample struct {
	Key      SessionKey
	Sample   quality.Sample
	IsSilent bool
}

func (QualitySampled) isEvent() {}
