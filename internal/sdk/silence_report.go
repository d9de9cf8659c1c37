package sdk

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/protocol"
)

// silenceReportDelays count from the latest packet. They are those of Firefox on a busy machine, since a browser needs
// a second peer connection for its reports (web/sdk/silence-report.js).
var silenceReportDelays = [...]time.Duration{450 * time.Millisecond, 550 * time.Millisecond, 750 * time.Millisecond}

// silenceReporter tells the standbys in other regions that media has stopped. They cannot otherwise distinguish
// the loss of the owner's region from a partition, and the client's gateway may be lost with that region.
type silenceReporter struct {
	addresses []netip.AddrPort
	// sentCount reports have followed the packet at packetTime.
	packetTime eventloop.Time
	sentCount  int
}

// setAddresses takes protocol.Offer.SilenceAddresses, and ignores invalid ones.
func (r *silenceReporter) setAddresses(texts []string) {
	r.addresses = nil
	for _, text := range texts {
		if address, err := netip.ParseAddrPort(text); err == nil {
			r.addresses = append(r.addresses, address)
		}
	}
}

// sendReportIfDue is called at each poll of a silence. packetTime is that of the owner's latest packet.
func (r *silenceReporter) sendReportIfDue(a *agent, packetTime eventloop.Time) {
	if packetTime != r.packetTime {
		r.packetTime, r.sentCount = packetTime, 0
	}
	if r.sentCount == len(silenceReportDelays) || a.environment.Loop.Now().Sub(packetTime) < silenceReportDelays[r.sentCount] {
		return
	}
	r.sentCount++
	generation := &a.generations[len(a.generations)-1]
	for _, address := range r.addresses {
		a.environment.Socket.SendDatagram(address, a.codec.EncodeRequest(ice.Request{
			TransactionID: ice.NewTransactionID(a.environment.Random), LocalUsername: generation.LocalUsername,
			RemoteUsername: generation.RemoteUsername + protocol.SilenceSuffix, RemotePassword: generation.RemotePassword, Priority: localPriority,
		}))
	}
}
