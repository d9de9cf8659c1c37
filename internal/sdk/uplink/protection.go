package uplink

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// These follow libwebrtc's hybrid NACK and FEC mode with three temporal layers:
// each base-layer frame is protected by itself, and other frames not at all.
const (
	// Below minProtectionRTT only keyframes are protected.
	minProtectionRTT = 20 * time.Millisecond
	// A code rate is the share of repair packets among all packets.
	minCodeRate = 0.2
	maxCodeRate = 0.5
	// baseFrameDuration is the part of the total rate that one base-layer frame takes: 40% at 7.5 fps.
	baseFrameDuration = 53 * time.Millisecond

	lossWindowSeconds  = 10
	minReportedPackets = 20
)

// lossFilter keeps the highest loss that receiver reports showed in the last lossWindowSeconds.
type lossFilter struct {
	expectedCount, lostCount int
	maxima                   [lossWindowSeconds]float64
	lastSecond               int64
}

func (f *lossFilter) addReport(now eventloop.Time, expectedCount, lostCount int) {
	if expectedCount <= 0 {
		return
	}
	f.expectedCount += expectedCount
	f.lostCount += lostCount
	if f.expectedCount < minReportedPackets {
		return
	}
	second := int64(time.Duration(now) / time.Second)
	for f.lastSecond = max(f.lastSecond, second-lossWindowSeconds); f.lastSecond < second; f.lastSecond++ {
		f.maxima[(f.lastSecond+1)%lossWindowSeconds] = 0
	}
	maximum := &f.maxima[second%lossWindowSeconds]
	*maximum = max(*maximum, float64(f.lostCount)/float64(f.expectedCount))
	f.expectedCount, f.lostCount = 0, 0
}

const (
	// maxRepairBurst is how long an unused repairBudget accumulates. It covers the interval between base-layer frames.
	maxRepairBurst = 200 * time.Millisecond
	// repairShare of the node's estimate is for audio, the layers and a screen's FEC. At 0.8 more frames wait for a
	// retransmission, and at 1 a queue builds and the upper layer restarts.
	repairShare = 0.9
)

// repairBudget is a token bucket that keeps a screen's FEC within the bitrate that a node's estimate leaves beside the layers.
// The node reports loss once 30% is spare, but without temporal layers every frame is protected, which can double the bitrate.
type repairBudget struct {
	bitrate    bwe.Bitrate
	byteCount  float64
	updateTime eventloop.Time
}

// reservePackets returns how many of packetCount FEC packets of packetSize bytes fit the budget, and deducts them.
func (b *repairBudget) reservePackets(now eventloop.Time, packetCount, packetSize int) int {
	bitrate := max(b.bitrate, 0)
	b.byteCount = min(b.byteCount+convertToBytes(bitrate, now.Sub(b.updateTime)), convertToBytes(bitrate, maxRepairBurst))
	b.updateTime = now
	packetCount = min(packetCount, int(b.byteCount)/packetSize)
	b.byteCount -= float64(packetCount * packetSize)
	return packetCount
}

// getCodeRate approximates libwebrtc's rate table, in which protection grows
// with loss, and with the size of a frame up to about 70 kbit at 704x576.
func (s *Sender) getCodeRate(source *videoSource, isKeyframe bool) float64 {
	loss := slices.Max(s.loss.maxima[:])
	if loss < 1.0/255 || !isKeyframe && s.rtt < minProtectionRTT {
		return 0
	}
	var bitrate bwe.Bitrate
	for index := range source.layers {
		bitrate += source.layers[index].bitrate
	}
	top := source.Layers[len(source.Layers)-1]
	frameSize := bitrate.GetBytes(baseFrameDuration)
	scaledKilobits := float64(frameSize) * 8 / 1000 / math.Pow(float64(top.Width*top.Height)/(704*576), 0.3)
	codeRate := 0.08 + 4.8*loss - 0.0047*max(75-scaledKilobits, 0)
	if frameSize > maxPacketSize*6/10 {
		codeRate = max(codeRate, minCodeRate)
	}
	if isKeyframe {
		codeRate = max(2*codeRate, loss)
	}
	return min(max(codeRate, 0), maxCodeRate)
}

// protectPacket takes a protected packet that was just sent as prefix +
// packet.tail. After a frame's last packet it queues the frame's FEC packets.
func (s *Sender) protectPacket(stream *stream, prefix []byte, packet storedPacket) {
	encoder := &stream.protection
	// As in libwebrtc, the packets of a frame beyond fec.MaxMediaCount stay unprotected.
	encoder.AddPacket(prefix, packet.tail)
	if !packet.marker {
		return
	}
	minRepairCount := s.pollMinRepairCount(stream, encoder.GetMediaCount())
	repairCount := minRepairCount
	if codeRate := s.getCodeRate(stream.source, packet.isKeyframe); codeRate > 0 {
		repairCount = max(repairCount, int(math.Round(float64(encoder.GetMediaCount())*codeRate/(1-codeRate))), 1)
	}
	if repairCount > 0 {
		if s.config.HasCustomLayers && stream.source.isScreen {
			// The layers have made room for minRepairCount.
			repairCount = max(s.repairBudget.reservePackets(s.loop.Now(), repairCount, len(prefix)+len(packet.tail)+s.config.PacketOverhead), minRepairCount)
		}
		for index := range repairCount {
			repair := s.pushPacket(stream, packet.timestamp)
			repair.payloadType, repair.isRepair = profile.PayloadTypeVideoRED, true
			repair.head = encoder.AppendRepair(red.AppendPrefix(repair.head, profile.PayloadTypeULPFEC), index, repairCount)
			s.pacer.countQueued(repair, 1)
		}
	}
	encoder.Reset()
}
