package room

import (
	"time"

	"github.com/curvato/steadycall/protocol"
)

// muteDeliveryTimeout is how long an update without RequestVersions may predate a mute that has been sent to its
// client. It exceeds the 3 s of silence after which a client resumes. A longer one refuses more genuine unmutes.
const muteDeliveryTimeout = 5 * time.Second

func (m *Member) handleUpdate(update protocol.Update) {
	// An update may have crossed a demotion, so forbidden sources are withheld like muted ones.
	if record := &m.state.Record; !record.Rights.CanPublish && update.Publishing.Subtract(record.GetForbiddenSources()) != (protocol.Publishing{}) {
		m.sendForbidden("the member does not have the publish right")
		return
	}
	isEstimated := update.RequestVersions == nil
	if isEstimated {
		update.RequestVersions = m.estimateRequestVersions(update)
	}
	m.applyUpdate(update)
	r, latest := m.room, m.state.LatestUpdate
	stage := func() {
		staged := r.writer.Staged.GetMember(m.state.Record.ID)
		if staged == nil {
			return
		}
		if muted := r.writer.Staged.GetMutes().ApplyTo(*staged); muted.ApplyUpdate(latest) != muted {
			r.writer.StageUpdate(muted.ApplyUpdate(latest))
		}
		r.writer.RunAfterCommit(func() {
			m.Send(protocol.ServerMessage{Ack: &protocol.Ack{UpdateSequence: update.Sequence, RosterVersion: m.getVisibleVersion()}})
			if isEstimated {
				m.repeatMute(update.Sequence)
			}
		})
	}
	r.runAfterLoad(func() { m.stageWhenDue(stage) })
}

// applyUpdate lets the member's media follow update, which has RequestVersions, before its commit.
func (m *Member) applyUpdate(update protocol.Update) {
	if update.Sequence > m.state.GetEffectiveRecord().UpdateSequence {
		m.state.LatestUpdate = update
		m.MarkChanged(true)
		m.media.Update()
	}
}

// estimateRequestVersions dates the requests in an update that has no RequestVersions. While the client may
// not know of a mute, the update overrides it only if the client can have had no other reason to send it.
func (m *Member) estimateRequestVersions(update protocol.Update) *protocol.SourceVersions {
	record := m.state.GetEffectiveRecord()
	isMuteDelivered := record.UpdateSequence == m.state.Record.UpdateSequence &&
		m.room.loop.Now().Sub(m.recordSendTime) >= muteDeliveryTimeout
	hasOtherChange := update.Publishing != record.GetRequestedSources() || update.Sequence > record.UpdateSequence+1
	requested := update.Publishing
	if hasOtherChange && !isMuteDelivered {
		requested = requested.Subtract(record.WithheldSources)
	}
	versions := &protocol.SourceVersions{}
	versions.SetVersion(requested, m.room.rosterVersion)
	return versions
}

// repeatMute commits the record again if a mute has overridden the update with the given sequence. A
// client that sends no RequestVersions recognizes a mute only in a change that follows its Ack.
func (m *Member) repeatMute(sequence uint32) {
	writer := m.room.writer
	staged := writer.Staged.GetMember(m.state.Record.ID)
	if staged != nil && staged.UpdateSequence == sequence && staged.WithheldSources != (protocol.Publishing{}) {
		writer.StageUpdate(*staged)
	}
}
