package sdk

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/protocol"
)

// reportSchedule counts from the latest packet. The delays are those of a browser on a busy machine, which samples its statistics,
// and needs a further peer connection for each kind of report (web/sdk/silence-report.js).
var reportSchedule = [...]struct {
	delay  time.Duration
	suffix string
}{
	{180 * time.Millisecond, protocol.GapSuffix},
	{280 * time.Millisecond, protocol.GapSuffix},
	{450 * time.Millisecond, protocol.SilenceSuffix},
	{550 * time.Millisecond, protocol.SilenceSuffix},
	{750 * time.Millisecond, protocol.SilenceSuffix},
}

// gapReportInterval is the least time between the reports of two gaps, as in a browser.
const gapReportInterval = 10 * time.Second

// silenceReporter tells the standbys in other regions that media has stopped. They cannot otherwise distinguish
// the loss of the owner's region from a partition, and the client's gateway may be lost with that region.
type silenceReporter struct {
	session   *session
	timer     *eventloop.Timer
	addresses []netip.AddrPort
	// scheduleIndex is that of the next report after the packet at packetTime.
	packetTime    eventloop.Time
	scheduleIndex int
	// gapStartTime is the packetTime of the latest gap that was reported, or 0.
	gapStartTime eventloop.Time
}

func (r *silenceReporter) initialize(s *session) {
	*r = silenceReporter{session: s, timer: s.client.loop.NewTimer(r.sendDueReport)}
}

// setAddresses takes protocol.Offer.SilenceAddresses, and ignores invalid ones.
func (r *silenceReporter) setAddresses(texts []string) {
	r.addresses = nil
	for _, text := range texts {
		if address, err := netip.ParseAddrPort(text); err == nil {
			r.addresses = append(r.addresses, address)
		}
	}
	if len(r.addresses) == 0 {
		r.timer.Stop()
	} else if !r.timer.IsSet() {
		r.timer.SetAfter(0)
	}
}

func (r *silenceReporter) sendDueReport() {
	supervisor, now := &r.session.client.supervisor, r.session.client.loop.Now()
	if supervisor.packetTime != r.packetTime {
		r.packetTime, r.scheduleIndex = supervisor.packetTime, 0
	}
	// The first packet can follow the handshake by a round trip. A report before it could justify a false takeover.
	if !r.session.isConnected() || !supervisor.hasPacket || r.scheduleIndex == len(reportSchedule) {
		r.timer.SetAfter(reportSchedule[0].delay)
		return
	}
	report := reportSchedule[r.scheduleIndex]
	if dueTime := r.packetTime.Add(report.delay); now < dueTime {
		r.timer.SetAt(dueTime)
		return
	}
	r.scheduleIndex++
	r.timer.SetAfter(pollInterval)
	if report.suffix == protocol.GapSuffix && r.gapStartTime != r.packetTime {
		if r.gapStartTime != 0 && r.packetTime.Sub(r.gapStartTime) < gapReportInterval {
			return
		}
		r.gapStartTime = r.packetTime
	}
	r.sendReport(report.suffix)
}

func (r *silenceReporter) sendReport(suffix string) {
	a := r.session.agent
	generation := &a.generations[len(a.generations)-1]
	for _, address := range r.addresses {
		a.environment.Socket.SendDatagram(address, a.codec.EncodeRequest(ice.Request{
			TransactionID: ice.NewTransactionID(a.environment.Random), LocalUsername: generation.LocalUsername,
			RemoteUsername: generation.RemoteUsername + suffix, RemotePassword: generation.RemotePassword, Priority: localPriority,
		}))
	}
}
