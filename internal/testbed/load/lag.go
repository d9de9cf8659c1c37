package load

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/report"
)

const (
	lagSampleInterval = 10 * time.Millisecond
	lagBinCount       = 256
	// A generator has fallen behind if its own delays are no longer small beside
	// the 200 ms gap that counts as a stall, or if it loses packets itself.
	maxLagP99          = 50 * time.Millisecond
	maxLag             = 400 * time.Millisecond
	maxSocketDropShare = 0.001
)

// Lag says how closely a generator followed real time.
type Lag struct {
	// Histograms has one entry for each loop. It counts sample instants by
	// the milliseconds until the loop reached them.
	Histograms      [][lagBinCount]int
	Max             time.Duration
	SocketDrops     int
	ReceivedPackets int
}

// lagMonitor samples one loop's lateness.
type lagMonitor struct {
	histogram [lagBinCount]int
	max       time.Duration
}

func (m *lagMonitor) start(loop *eventloop.Loop, start, end eventloop.Time) {
	next := start
	var timer *eventloop.Timer
	timer = loop.NewTimer(func() {
		// A long stall counts once for each instant that it covers.
		for now := eventloop.ReadClock(); next <= now; next = next.Add(lagSampleInterval) {
			m.max = max(m.max, now.Sub(next))
			m.histogram[min(now.Sub(next).Milliseconds(), lagBinCount-1)]++
		}
		if next < end {
			timer.SetAt(next)
		}
	})
	timer.SetAt(next)
}

func (g *generator) collectLag() (total Lag) {
	g.visitLoops(func(loop *generatorLoop) {
		total.add(Lag{Histograms: [][lagBinCount]int{loop.lag.histogram}, Max: loop.lag.max, ReceivedPackets: loop.receivedPackets})
		for _, host := range loop.hosts {
			if host.socket != nil {
				total.SocketDrops += int(host.socket.GetDropCount())
			}
		}
	})
	return total
}

func (l *Lag) add(other Lag) {
	l.Histograms = append(l.Histograms, other.Histograms...)
	l.Max = max(l.Max, other.Max)
	l.SocketDrops += other.SocketDrops
	l.ReceivedPackets += other.ReceivedPackets
}

// getP99 returns the 99th percentile of the worst loop, because one slow loop decides the worst 1% of participants.
func (l *Lag) getP99() time.Duration {
	worstBin := 0
	for _, histogram := range l.Histograms {
		total := 0
		for _, count := range histogram {
			total += count
		}
		for bin, tail := lagBinCount-1, 0; bin > worstBin; bin-- {
			if tail += histogram[bin]; tail*100 > total {
				worstBin = bin
			}
		}
	}
	return time.Duration(worstBin+1) * time.Millisecond
}

func (l *Lag) summarize() *report.Generator {
	p99 := l.getP99()
	return &report.Generator{
		HasFallenBehind: p99 > maxLagP99 || l.Max > maxLag || float64(l.SocketDrops) > maxSocketDropShare*float64(l.ReceivedPackets),
		LagP99Millis:    p99.Seconds() * 1000, LagMaxMillis: l.Max.Seconds() * 1000, SocketDrops: l.SocketDrops,
	}
}
