package roster

import (
	"cmp"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// hasExpired reports whether change may leave the log at h.LogTime. The last reported
// change stays too, because it tells whether the next join replaces a member.
func (h Header) hasExpired(change *Change) bool {
	return h.getLogTime().Sub(cmp.Or(change.LogTime, eventloop.Time(change.Time))) > Retention && (h.UnreportedVersion == 0 || change.Version+1 < h.UnreportedVersion)
}

func (h Header) getLogTime() eventloop.Time { return cmp.Or(h.LogTime, h.WriteTime) }

// GetUnreportedVersion returns the committed Header.UnreportedVersion.
func (w *Writer) GetUnreportedVersion() uint64 { return w.header.UnreportedVersion }

// SetUnreportedVersion sets Header.UnreportedVersion for the next write. It does not cause one.
func (w *Writer) SetUnreportedVersion(version uint64) { w.stagedHeader.UnreportedVersion = version }

// GetLog returns the log in version order. The caller must not modify it.
func (s *State) GetLog() []Change { return s.log }

// HasRecentChanges reports whether the log has count changes within Retention. Older ones only await their webhooks.
func (w *Writer) HasRecentChanges(count int) bool {
	log := w.Staged.log
	if len(log) < count {
		return false
	}
	// A staged change has no LogTime yet.
	logTime := log[len(log)-count].LogTime
	return logTime == 0 || w.loop.Now().Add(w.logClockOffset).Sub(logTime) <= Retention
}

// GetMemberCountDelta returns the effect of c on the number of members.
func (c *Change) GetMemberCountDelta() int {
	switch c.Kind {
	case protocol.ChangeJoin:
		return 1
	case protocol.ChangeLeave:
		return -1
	default:
		return 0
	}
}
