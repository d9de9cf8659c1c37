package roster

import "time"

// HasUnreportedChanges reports whether the room's log has changes whose webhooks may not have been delivered.
func (h Header) HasUnreportedChanges() bool {
	return h.UnreportedVersion != 0 && h.UnreportedVersion <= h.Version
}

// hasExpired reports whether change may leave the log. The last reported change
// stays too, because it tells whether the next join replaces a member.
func (h Header) hasExpired(change *Change, roomAge time.Duration) bool {
	return roomAge-change.RoomAge > Retention && (h.UnreportedVersion == 0 || change.Version+1 < h.UnreportedVersion)
}

// GetUnreportedVersion returns the committed Header.UnreportedVersion.
func (w *Writer) GetUnreportedVersion() uint64 { return w.header.UnreportedVersion }

// SetUnreportedVersion sets Header.UnreportedVersion for the next write. It does not cause one.
func (w *Writer) SetUnreportedVersion(version uint64) { w.stagedHeader.UnreportedVersion = version }

// GetChangeAge returns a lower bound of the time since change was made.
func (w *Writer) GetChangeAge(change *Change) time.Duration { return w.getRoomAge() - change.RoomAge }
