package audio

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// resendRequest names a packet of one slot by its RTP sequence number.
type resendRequest struct {
	dueTime  eventloop.Time
	sequence uint16
	slot     uint8
}

func (a *Slots) requestResend(dueTime eventloop.Time, slot uint8, sequence uint16) {
	if len(a.resends) < ingest.AudioHistorySize {
		a.resends = append(a.resends, resendRequest{dueTime: dueTime, slot: slot, sequence: sequence})
	}
}

// GetResendDeadline returns the earliest time after start at which a resend is due.
func (a *Slots) GetResendDeadline(start eventloop.Time) eventloop.Time {
	deadline := eventloop.Never
	for _, request := range a.resends {
		if request.dueTime > start {
			deadline = min(deadline, request.dueTime)
		}
	}
	return deadline
}

// HandleResult takes the transport feedback on an audio packet.
func (a *Slots) HandleResult(now eventloop.Time, record *transmit.Record, isReceived bool) {
	if isReceived {
		a.slots[record.Slot].handleDelivery(record.Sequence)
		return
	}
	// A resend gets no feedback of its own, so it is sent twice.
	a.requestResend(now, record.Slot, record.Sequence)
	a.requestResend(now.Add(2*transmit.DuplicateSpacing), record.Slot, record.Sequence)
}

// HandleNACK ignores an SSRC that is not a slot's.
func (a *Slots) HandleNACK(now eventloop.Time, ssrc uint32, sequences []uint16) {
	epoch, kind, index := profile.ParseSSRC(ssrc)
	if epoch != a.client.Config.Epoch || kind != profile.StreamAudio || index >= len(a.slots) {
		return
	}
	for _, sequence := range sequences {
		if stored := a.slots[index].findPacket(sequence); stored != nil && now.Sub(stored.resendTime) > a.link.Estimator.GetRTT() {
			a.requestResend(now, uint8(index), sequence)
		}
	}
}

// ResendPackets serves the requests that are due.
func (a *Slots) ResendPackets(now eventloop.Time) {
	if len(a.resends) == 0 {
		return
	}
	a.resends = slices.DeleteFunc(a.resends, func(request resendRequest) bool {
		if request.dueTime <= now {
			a.resendPacket(now, int(request.slot), request.sequence)
		}
		return request.dueTime <= now
	})
}

func (s *slotState) findPacket(sequence uint16) *audioPacket {
	if stored := &s.packets[sequence%ingest.AudioHistorySize]; stored.sequence == rtppacket.UnwrapSequence(s.highestSequence, sequence) && stored.sequence > 0 {
		return stored
	}
	return nil
}

// handleDelivery marks a packet, and those that it repeats, as received.
func (s *slotState) handleDelivery(sequence uint16) {
	if stored := s.findPacket(sequence); stored != nil {
		for distance := range stored.copyCount + 1 {
			if covered := s.findPacket(sequence - uint16(distance)); covered != nil {
				covered.isDelivered = true
			}
		}
	}
}

// resendPacket repeats a lost packet if it can still be played.
func (a *Slots) resendPacket(now eventloop.Time, index int, sequence uint16) {
	stored := a.slots[index].findPacket(sequence)
	if stored == nil || stored.isDelivered || now.Sub(stored.resendTime) < transmit.DuplicateSpacing || !a.canResend(now, stored) {
		return
	}
	stored.resendTime = now
	a.client.Worker.Counters.Retransmissions++
	a.link.ResendAudio(now, stored.transportSequence, stored.data)
}

func (a *Slots) canResend(now eventloop.Time, stored *audioPacket) bool {
	link := a.link
	// Under heavy loss, resends would otherwise use up the limiter, and new frames could not be sent.
	return link.GetSlack(now, stored.captureTime) >= 0 && link.Pacer.GetBacklog(now) <= audioRepairAge/2 && link.HasHeadroom(now, len(stored.data), 2*transmit.AudioReserve)
}
