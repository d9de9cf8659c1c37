package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/codec/dependency"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/codec/vp9"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// senderVariant is one way in which a browser can describe its frames.
type senderVariant struct {
	name  string
	codec codec.Video
	// rewritePacket converts the SDK's packets; it may be nil.
	rewritePacket func(packet *rtppacket.Packet)
	isFullSVC     bool
}

var senderVariants = []senderVariant{
	{name: "VP8", codec: codec.VP8},
	{name: "VP8 with dependency descriptor", codec: codec.VP8, rewritePacket: minimizeVP8Descriptor},
	{name: "VP9", codec: codec.VP9},
	{name: "VP9 without dependency descriptor", codec: codec.VP9, rewritePacket: removeDependencyDescriptor},
	{name: "VP9 in non-flexible mode", codec: codec.VP9, rewritePacket: convertToNonFlexibleVP9},
	{name: "VP9 with inter-layer prediction in every picture", codec: codec.VP9, rewritePacket: linkVP9Layers, isFullSVC: true},
	{name: "H264", codec: codec.H264},
	{name: "H264 without dependency descriptor", codec: codec.H264, rewritePacket: removeDependencyDescriptor},
}

func removeDependencyDescriptor(packet *rtppacket.Packet) {
	packet.RemoveExtension(profile.ExtensionDependencyDescriptor)
}

// minimizeVP8Descriptor moves the layer information into a dependency descriptor, as Chromium does once that is negotiated.
func minimizeVP8Descriptor(packet *rtppacket.Packet) {
	var original vp8.Descriptor
	data, _ := original.Parse(packet.Payload)
	isKeyStart := original.IsFrameStart && vp8.IsKeyframe(data)
	descriptor := dependency.Descriptor{FrameNumber: 2 * original.PictureID, IsFrameStart: original.IsFrameStart, IsFrameEnd: packet.Marker}
	descriptor.TemporalLayer = original.TemporalLayer
	if !isKeyStart {
		descriptor.ReferenceDiffs[0] = 8 >> original.TemporalLayer
	}
	packet.DependencyDescriptor = descriptor.Append(nil, 2, isKeyStart)
	packet.AddExtension(profile.ExtensionDependencyDescriptor)
	packet.Payload = append((&vp8.Descriptor{IsFrameStart: original.IsFrameStart}).Append(nil), data...)
}

// convertToNonFlexibleVP9 converts to non-flexible mode, in which keyframes list the reference pattern.
func convertToNonFlexibleVP9(packet *rtppacket.Packet) {
	const flexibleFlag, groupFlag, structureOffset = 0x10, 0x08, 4
	var descriptor vp9.Descriptor
	data, _ := descriptor.Parse(packet.Payload, &vp9.Structure{})
	rewritten := append(slices.Clone(packet.Payload[:structureOffset]), 0)
	rewritten[0] &^= flexibleFlag
	if descriptor.HasStructure {
		rewritten = append(rewritten, packet.Payload[structureOffset:len(packet.Payload)-len(data)]...)
		rewritten[structureOffset+1] |= groupFlag
		rewritten = append(rewritten, byte(len(temporalPattern)))
		for _, entry := range temporalPattern {
			rewritten = append(rewritten, byte(entry.temporalLayer<<5|1<<2), entry.referenceOffset)
		}
	}
	packet.Payload = slices.Concat(rewritten, data)
	packet.RemoveExtension(profile.ExtensionDependencyDescriptor)
}

// linkVP9Layers marks every upper spatial layer as predicted from the one below.
func linkVP9Layers(packet *rtppacket.Packet) {
	const layerOffset, spatialMask = 3, 0x0e
	packet.Payload = slices.Clone(packet.Payload)
	if packet.Payload[layerOffset]&spatialMask != 0 {
		packet.Payload[layerOffset] |= 1
	}
	packet.RemoveExtension(profile.ExtensionDependencyDescriptor)
}

func (v *senderVariant) addSender(call *testCall, counters *uplink.Counters, up scenario.Link) *testEncoder {
	// FEC protects the original bytes, so a rewriting sender has none.
	sender := call.addSender(uplink.Config{
		Camera: uplink.VideoConfig{Codec: v.codec}, HasULPFEC: v.rewritePacket == nil, InitialCounters: counters,
	}, up)
	sender.isFullSVC = v.isFullSVC
	if v.rewritePacket == nil {
		return sender
	}
	sender.interceptRTP = func(data []byte) []byte {
		var packet rtppacket.Packet
		if err := packet.Parse(data); err != nil || len(packet.Payload) == 0 || packet.PayloadType == profile.PayloadTypeOpus {
			return data
		}
		var prefix []byte
		if packet.PayloadType != v.codec.GetPayloadType() {
			prefix, packet.Payload = packet.Payload[:rtppacket.RTXHeaderSize], packet.Payload[rtppacket.RTXHeaderSize:]
		}
		v.rewritePacket(&packet)
		return slices.Concat(packet.Append(nil), prefix, packet.Payload)
	}
	return sender
}

func runVariants(t *testing.T, runTest func(t *testing.T, call *testCall, variant *senderVariant)) {
	for _, variant := range senderVariants {
		t.Run(variant.name, func(t *testing.T) {
			t.Parallel()
			call := newTestCall(t)
			runTest(t, call, &variant)
			if count := call.engine.Counters.MalformedPackets; count != 0 {
				t.Errorf("expected no malformed packets, actual %d", count)
			}
		})
	}
}

func TestTileFollowsItsHeight(t *testing.T) {
	runVariants(t, func(t *testing.T, call *testCall, variant *senderVariant) {
		sender := variant.addSender(call, nil, goodLink)
		receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
		for _, layer := range []int{2, 0, 1, 2, 1} {
			receiver.subscribe(sender.testClient, cameraLayers[layer].Height)
			call.loop.RunFor(5 * time.Second)
			receiver.expectLayer(2*time.Second, layer, frameRate-1)
		}
		if receiver.pliCount != 0 {
			t.Errorf("expected no PLI from the receiver, actual %d", receiver.pliCount)
		}
	})
}

func TestFramesStayDecodableOnLossyLinks(t *testing.T) {
	runVariants(t, func(t *testing.T, call *testCall, variant *senderVariant) {
		const duration, minFrameRate = 20 * time.Second, 15
		lossyLink := newLink(5*bwe.Mbps, 0.05)
		lossyLink.Reorder, lossyLink.BurstLength = 0.01, 2
		sender := variant.addSender(call, nil, lossyLink)
		receiver := call.addReceiver(sender.testClient, 720, lossyLink, allCapabilities)
		call.loop.RunFor(3 * time.Second)
		sender.keyPictureCount = 0
		actual := float64(len(receiver.collectPictures(duration))) / duration.Seconds()
		t.Logf("%.1f frames a second, %d key pictures", actual, sender.keyPictureCount)
		if actual < minFrameRate || receiver.pliCount > 1 {
			t.Errorf("expected at least %d frames a second and at most 1 PLI, actual %.1f and %d", minFrameRate, actual, receiver.pliCount)
		}
	})
}

func TestLostPacketDelaysOnlyItsSpatialLayer(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{Camera: uplink.VideoConfig{Codec: codec.VP9}}, goodLink)
	small := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
	large := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(6 * time.Second)
	hasDropped := false
	sender.keyPictureCount, sender.interceptRTP = 0, func(data []byte) []byte {
		var packet rtppacket.Packet
		var descriptor vp9.Descriptor
		if hasDropped || packet.Parse(data) != nil || packet.PayloadType != profile.PayloadTypeVP9 {
			return data
		}
		if _, err := descriptor.Parse(packet.Payload, &vp9.Structure{}); err != nil || descriptor.SpatialLayer != 2 || descriptor.TemporalLayer != 0 {
			return data
		}
		hasDropped = true
		return nil
	}
	start := len(small.pictures)
	large.expectLayer(2*time.Second, 2, frameRate-1)
	for _, picture := range small.pictures[start:] {
		if delay := picture.receiveTime.Sub(picture.CaptureTime); delay > 2*goodLink.Delay+50*time.Millisecond {
			t.Errorf("frame %d of layer 0 was delayed by %v", picture.Number, delay)
		}
	}
	if !hasDropped || sender.keyPictureCount != 0 {
		t.Errorf("expected a dropped packet and no key picture, actual %t and %d", hasDropped, sender.keyPictureCount)
	}
}

func TestSenderFallsBackToVP8ForReceiverWithoutItsCodec(t *testing.T) {
	for _, variant := range []senderVariant{{codec: codec.VP9}, {codec: codec.H264}} {
		call := newTestCall(t)
		sender := variant.addSender(call, nil, goodLink)
		capable := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
		call.loop.RunFor(5 * time.Second)
		if actual := capable.pictures[len(capable.pictures)-1].header.Codec; actual != variant.codec {
			t.Fatalf("expected codec %d before the fallback, actual %d", variant.codec, actual)
		}
		limited := call.addReceiver(sender.testClient, 360, goodLink, profile.Capabilities{})
		call.loop.RunFor(100 * time.Millisecond)
		if actual := limited.slots.Tiles[0].Paused; actual != protocol.PauseCodec {
			t.Errorf("expected pause reason %q, actual %q", protocol.PauseCodec, actual)
		}
		call.loop.RunFor(4 * time.Second)
		limited.expectLayer(time.Second, 1, frameRate-1)
		capable.expectLayer(time.Second, 2, frameRate-1)
	}
}
