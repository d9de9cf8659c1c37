package worker

import (
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// measurePath ignores a request while the session's previous one runs, whose result then answers both.
func (w *Worker) measurePath(key mediaplane.SessionKey) {
	s := w.findSession(key)
	if s == nil || w.isMeasured[s] {
		return
	}
	w.isMeasured[s] = true
	s.agent.StartProbing()
	withheldCount := 0
	for index := range mediaplane.PathProbeCount {
		w.config.Loop.RunAfter(time.Duration(index)*mediaplane.PathProbeInterval, func() {
			// An owner drops a probe that exceeds the client's bitrate budget, and a standby has no budget.
			if packetCount := w.totals.PacketsOut; s.agent.SendProbe() && w.totals.PacketsOut == packetCount {
				withheldCount++
			}
		})
	}
	w.config.Loop.RunAfter(mediaplane.PathMeasurementDuration, func() {
		delete(w.isMeasured, s)
		if w.findSession(key) == s {
			w.config.Emit(mediaplane.PathMeasured{Key: key, LostCount: max(0, mediaplane.PathProbeCount-withheldCount-s.agent.GetProbeResponseCount())})
		}
	})
}
