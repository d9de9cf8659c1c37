package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

const (
	// Each session reports its loss once in lossInterval. It must have minLossSample packets in some direction.
	lossInterval  = 200 * time.Millisecond
	lossTicks     = int(lossInterval / ingest.TickInterval)
	minLossSample = 8
	// A session's loss is unusual if it exceeds backgroundLossFactor times its link's background by minExcessLoss.
	backgroundLossFactor = 1.5
	minExcessLoss        = 0.05
)

// lossTotals are those of one session at its latest report.
type lossTotals struct{ downlink, uplink rtppacket.LossCounts }

func (p *Participant) reportLoss() {
	totals := lossTotals{p.receiver.GetLossCounts(), p.uplink.GetLossCounts()}
	down, up := totals.downlink.Subtract(p.lossTotals.downlink), totals.uplink.Subtract(p.lossTotals.uplink)
	p.lossTotals = totals
	if max(down.PacketCount, up.PacketCount) < minLossSample {
		return
	}
	p.engine.Counters.LossReports++
	p.engine.Counters.LossShareSum += min(1, down.GetLostShare()+up.GetLostShare())
	if isUnusualLoss(down, p.receiver.GetEstimator().GetLossRate()) || isUnusualLoss(up, p.uplink.GetLossRate()) {
		p.engine.Counters.UnusualLossReports++
	}
}

func isUnusualLoss(counts rtppacket.LossCounts, backgroundRate float64) bool {
	limit := float64(counts.PacketCount) * (backgroundLossFactor*backgroundRate + minExcessLoss)
	return float64(counts.LostCount) > max(1, limit)
}
