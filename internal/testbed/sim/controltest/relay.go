package controltest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// overdueTimeout is that of mediaplane.SectionsOverdue.
const overdueTimeout = time.Second

// relayModel tells which other sections a section exchanges datagrams with. Each path is direct.
type relayModel struct {
	others []relay.Section
	// failureTimes holds, by section index, since when a path has been broken.
	failureTimes   map[int]eventloop.Time
	overdueIndexes []int
}

func (p *Process) isRelayBlockedFrom(source *Process) bool {
	return p != source && (p.IsRelayBlocked || slices.Contains(p.RelayBlockedSources, source))
}

// CanRelay reports whether datagrams cross between the two nodes in both directions.
func (p *Process) CanRelay(other *Process) bool {
	canSend := func(source, target *Process) bool {
		return source.instance != nil && !source.isPaused && !target.isRelayBlockedFrom(source) && (source == target || !source.isBlockedTo(target))
	}
	return canSend(p, other) && canSend(other, p)
}

func (w *Workers) checkRelay(room *workerRoom) {
	process, now, model := w.instance.process, w.instance.loop.Now(), &room.relay
	if room.isStandby || len(model.others)+len(model.overdueIndexes) == 0 {
		return
	}
	var overdueIndexes []int
	failureTimes := map[int]eventloop.Time{}
	for _, section := range model.others {
		if other := process.cluster.nodesByRelayAddress[section.Address]; other != nil && process.CanRelay(other) {
			continue
		}
		if failureTimes[section.Index] = model.failureTimes[section.Index]; failureTimes[section.Index] == 0 {
			failureTimes[section.Index] = now
		} else if now.Sub(failureTimes[section.Index]) > overdueTimeout {
			overdueIndexes = append(overdueIndexes, section.Index)
		}
	}
	if model.failureTimes = failureTimes; !slices.Equal(overdueIndexes, model.overdueIndexes) {
		model.overdueIndexes = overdueIndexes
		w.emit(mediaplane.SectionsOverdue{Room: room.key, Indexes: overdueIndexes})
	}
}
