package worker

import "github.com/curvato/steadycall/internal/sfu/mediaplane"

func (w *Worker) probeAbsence(command mediaplane.ProbeAbsence) {
	s := w.findSession(command.Key)
	if s == nil {
		return
	}
	// An owner drops a check that exceeds the client's bitrate budget.
	packetCount := w.totals.PacketsOut
	isSent := command.SendsCheck && s.agent.RepeatCheck() && w.totals.PacketsOut > packetCount
	w.config.Emit(mediaplane.AbsenceProbed{
		Key: command.Key, Time: w.config.Loop.Now(), ReceiveTime: s.agent.GetReceiveTime(), IsChecked: isSent || s.agent.HasConsentExpired(),
		UnansweredTime: s.agent.GetUnansweredTime(), IsForProof: command.IsForProof,
	})
}
