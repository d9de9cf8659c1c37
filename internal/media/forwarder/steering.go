package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/tune"
	"github.com/curvato/steadycall/protocol"
)

var (
	// uplinkQueueLimit is the queue delay, above jitter, at which a sender is told to slow down.
	uplinkQueueLimit = tune.D("UPQ", 40)
	// uplinkShare is the part of a congested uplink's capacity that the sender may use.
	uplinkShare = tune.F("UPSHARE", 0.75)
	// uplinkLimitTime is how long a limit outlasts the congestion.
	uplinkLimitTime = tune.D("UPHOLD", 1000)
)

// layerIdleTime is how long a layer stays on after its last tile. Resuming it costs a keyframe.
const layerIdleTime = 3 * time.Second

// steering controls what a client sends. The client's own estimator needs
// several feedback rounds to notice a collapse; the node sees it in the arrivals
// and caps the sender by REMB at once. It also pauses layers that no tile needs.
type steering struct {
	uplink *uplink

	meter     bwe.Meter
	sendTimes rtppacket.Unwrapper
	sequences rtppacket.Unwrapper
	lossRate  float64
	// capacity is the latest measurement, valid until congestionTime + uplinkLimitTime.
	capacity       bwe.Bitrate
	congestionTime eventloop.Time
	// limit is the value of the latest REMB, which is repeated repeatCount more times.
	limit       bwe.Bitrate
	repeatCount int

	encodings protocol.Encodings
	// neededTimes holds when a tile last needed each layer of each track.
	neededTimes [2][allocator.LayerCount]eventloop.Time
}

func (s *steering) initialize(u *uplink, replica *Replica) {
	s.uplink, s.capacity, s.limit = u, bwe.MaxEstimate, bwe.MaxEstimate
	s.encodings = protocol.Encodings{
		Camera: slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.CameraLayerCount),
		Screen: slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.ScreenLayerCount),
	}
	if replica != nil {
		// The previous owner may have died with a limit in force.
		s.encodings, s.repeatCount = replica.Encodings, 4
	}
	for index, encodings := range [...][]protocol.Encoding{s.encodings.Camera, s.encodings.Screen} {
		for layer, encoding := range encodings {
			if encoding.IsActive {
				s.neededTimes[index][layer] = u.participant.engine.loop.Now()
			}
		}
	}
}

func (s *steering) handlePacket(now eventloop.Time, header *rtppacket.Header, size int) {
	highest := s.sequences.GetHighest()
	lostCount := min(s.sequences.UnwrapSequence(header.TransportSequence)-highest-1, 20)
	if highest == 0 || lostCount < 0 {
		return
	}
	s.lossRate += (float64(lostCount) - s.lossRate*float64(lostCount+1)) / 500
	if !header.HasExtension(profile.ExtensionAbsoluteSendTime) {
		return
	}
	sendTime := rtppacket.ConvertToDuration(s.sendTimes.Unwrap(header.AbsoluteSendTime, 24), 1<<18)
	s.meter.AddArrival(sendTime, time.Duration(now), size, int(lostCount)*size, s.capacity)
	if s.meter.GetQueueDelay() < s.meter.GetJitter()+uplinkQueueLimit {
		return
	}
	sample, isValid := s.meter.GetSample()
	if !isValid || sample.SendRate < sample.Capacity.Scale(1.1) {
		return
	}
	s.capacity, s.congestionTime = sample.Capacity, now
	if limit := max(sample.Capacity.Scale(uplinkShare), bwe.MinEstimate); limit < s.limit.Scale(0.85) {
		s.limit, s.repeatCount = limit, 4
		p := s.uplink.participant
		p.sendRTCP(s.appendLimit(p.engine.rtcp[:0], now))
	}
}

// isTroubled reports whether the uplink loses packets or was recently congested.
func (s *steering) isTroubled(now eventloop.Time) bool {
	return s.lossRate > minRepairedLoss || now.Sub(s.congestionTime) < 10*time.Second
}

// canCarryLayer reports whether the layer fits the uplink beside the lower ones.
func (s *steering) canCarryLayer(_ eventloop.Time, source *track, layerIndex int) bool {
	var total bwe.Bitrate
	for index := range layerIndex + 1 {
		total += source.layers[index].costs[allocator.TemporalCount-1]
	}
	return total.Scale(0.6) < s.capacity
}

func (s *steering) handleTick(now eventloop.Time) {
	if s.limit < bwe.MaxEstimate && now.Sub(s.congestionTime) > uplinkLimitTime {
		s.capacity, s.limit, s.repeatCount = bwe.MaxEstimate, bwe.MaxEstimate, 6
	}
	if s.uplink.participant.tickCount%10 == 0 {
		s.updateEncodings(now)
	}
}

func (s *steering) appendLimit(compound []byte, _ eventloop.Time) []byte {
	p := s.uplink.participant
	if s.repeatCount == 0 || !p.isConnected {
		return compound
	}
	s.repeatCount--
	return rtppacket.AppendREMB(compound, p.room.config.Epoch.GetRTCPSSRC(), s.limit, s.uplink.feedbackSSRC)
}

// updateEncodings pauses the layers above the largest tile. The lowest layer
// stays on, so that a new tile starts from its cached chain.
func (s *steering) updateEncodings(now eventloop.Time) {
	hasChanged := false
	for index, encodings := range [...]*[]protocol.Encoding{&s.encodings.Camera, &s.encodings.Screen} {
		source, neededTimes := s.uplink.tracks[index], &s.neededTimes[index]
		height := 0
		for _, tile := range source.tiles {
			height = max(height, tile.height)
			if tile.paused == protocol.PauseCodec && !s.encodings.NeedsVP8 {
				s.encodings.NeedsVP8, hasChanged = true, true
			}
		}
		for layer := range source.findLayer(height) + 1 {
			neededTimes[layer] = now
		}
		for layer, encoding := range *encodings {
			if isActive := now.Sub(neededTimes[layer]) < layerIdleTime; source.isPublished && isActive != encoding.IsActive {
				// The previous value belongs to Output and to replicas.
				*encodings = slices.Clone(*encodings)
				(*encodings)[layer].IsActive, hasChanged = isActive, true
			}
		}
	}
	if hasChanged {
		s.uplink.participant.output.HandleEncodings(s.encodings)
		s.uplink.participant.output.HandleReplicaChange()
	}
}
