package load

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/transport/secure"
)

const (
	// activityBin is the precision of a silence's start, which is rounded down.
	activityBin = 10 * time.Millisecond
	// minSilence exceeds every pause of a working node that has a client.
	minSilence = 500 * time.Millisecond
)

// Silence is a period in which a node sent no media, or no audio, to any client of one shard.
// It dates a fault on that shard's own clock.
type Silence struct {
	Address netip.AddrPort
	checker.Span
}

// activity marks the bins in which each node sent media to the clients of one loop.
type activity map[netip.AddrPort][]bool

func (a activity) markBin(address netip.AddrPort, bin, binCount int) {
	bins := a[address]
	if bins == nil {
		bins = make([]bool, binCount)
		a[address] = bins
	}
	if bin >= 0 && bin < len(bins) {
		bins[bin] = true
	}
}

// recordActivity notes a datagram that a client of the loop received from source.
func (l *generatorLoop) recordActivity(source netip.AddrPort, payload []byte, duration time.Duration) {
	kind := secure.ClassifyPacket(payload)
	if kind < secure.PacketRTP {
		return
	}
	bin, binCount := int(l.runner.Loop.Now().Sub(l.start)/activityBin), int(duration/activityBin)
	l.mediaActivity.markBin(source, bin, binCount)
	if payloadType := payload[1] & 0x7f; kind == secure.PacketRTP && (payloadType == profile.PayloadTypeOpus || payloadType == profile.PayloadTypeAudioRED) {
		l.audioActivity.markBin(source, bin, binCount)
	}
}

// collectSilences must follow finish, after which no loop records activity.
func (g *generator) collectSilences(records []*checker.Record) (mediaSilences, audioSilences []Silence) {
	media, audio := activity{}, activity{}
	for _, loop := range g.loops {
		media.addActivity(loop.mediaActivity)
		audio.addActivity(loop.audioActivity)
	}
	return endAtStandbyDuty(media.findSilences(), records), endAtStandbyDuty(audio.findSilences(), records)
}

func (a activity) addActivity(other activity) {
	for address, bins := range other {
		for bin, isActive := range bins {
			if isActive {
				a.markBin(address, bin, len(bins))
			}
		}
	}
}

// endAtStandbyDuty ends each silence when a client next connects to its node as a standby.
// Such a node has recovered, although it may never again own a room of this shard.
func endAtStandbyDuty(silences []Silence, records []*checker.Record) []Silence {
	startTimes := map[netip.AddrPort][]time.Duration{}
	for _, record := range records {
		for _, standby := range record.Standbys {
			startTimes[standby.Address] = append(startTimes[standby.Address], standby.Start)
		}
	}
	for index := range silences {
		silence := &silences[index]
		for _, startTime := range startTimes[silence.Address] {
			if startTime >= silence.Start+minSilence {
				silence.End = min(silence.End, startTime)
			}
		}
	}
	return silences
}

func (a activity) findSilences() []Silence {
	var silences []Silence
	for address, bins := range a {
		lastActive := slices.Index(bins, true)
		for bin := lastActive + 1; lastActive >= 0 && bin <= len(bins); bin++ {
			if bin < len(bins) && !bins[bin] {
				continue
			}
			span := checker.Span{Start: time.Duration(lastActive) * activityBin, End: time.Duration(bin) * activityBin}
			if span.GetDuration() >= minSilence {
				silences = append(silences, Silence{address, span})
			}
			lastActive = bin
		}
	}
	slices.SortFunc(silences, func(a, b Silence) int { return cmp.Or(cmp.Compare(a.Start, b.Start), a.Address.Compare(b.Address)) })
	return silences
}
