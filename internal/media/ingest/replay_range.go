package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// replayCheckDuration ends the check of send times, which a client's suspended clock would fail.
// The client's first packets have raised the SRTP indexes by then.
const replayCheckDuration = time.Second

// replayRange holds the send times of the packets that the previous owner may have accepted after its last replica.
type replayRange struct {
	// firstSendTime and length are in the units of the absolute send time.
	firstSendTime, length uint32
	// expiryTime is 0 if the range is unknown.
	expiryTime eventloop.Time
}

// newReplayRange ends the range at a packet that would arrive at takeoverTime, so a packet that was sent later is never in it.
func newReplayRange(takeoverTime eventloop.Time, replica *connection.Replica) replayRange {
	age := takeoverTime.Sub(replica.LatestArrivalTime)
	if replica.LatestArrivalTime == 0 || age < 0 || age > sendTimePeriod/2 {
		return replayRange{}
	}
	return replayRange{replica.LatestSendTime, uint32(rtppacket.ConvertToTicks(age, sendTimeRate)), takeoverTime.Add(replayCheckDuration)}
}

// WasSentBeforeTakeover reports whether an SRTP packet may be a copy of one that the previous owner accepted.
// Call it before decryption, which would start the stream's replay window at that packet.
func (u *Uplink) WasSentBeforeTakeover(data []byte) bool {
	const sendTimeMask = 1<<24 - 1
	sent, packet := &u.replayRange, &u.engine.packet
	return u.engine.Loop.Now() < sent.expiryTime && packet.ParseHeader(data) == nil && packet.HasExtension(profile.ExtensionAbsoluteSendTime) &&
		(packet.AbsoluteSendTime-sent.firstSendTime)&sendTimeMask <= sent.length
}
