package checker

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// maxEarlyPackets bounds the packets kept while the client lacks its SRTP keys.
const maxEarlyPackets = 1024

// MaxSilence is the longest interval without a packet from any node that is not an outage. It is a limit of promise 3.
const MaxSilence = 3 * time.Second

// downlinkTap inspects the packets that enter a participant's downlink. It
// parses them with pion, so that a defect in the servers' parsers cannot hide itself.
type downlinkTap struct {
	recorder *Recorder
	cipher   secure.Cipher
	keys     secure.Keys
	// earlyPackets entered the link after the node finished the handshake, and before the client did.
	earlyPackets        []linkPacket
	hasSession, hasPath bool
	nodes               []*nodeTraffic
	transits            transitTable

	packet  rtp.Packet
	scratch []byte
}

type linkPacket struct {
	at      time.Duration
	source  netip.AddrPort
	payload []byte
	ipSize  int
}

// tappedStream is the state of one SSRC under one key.
type tappedStream struct {
	rtpNonces, rtcpNonces nonceHistory
	video                 videoStream
}

// HandleLinkEntry takes each datagram as it enters the participant's downlink,
// before any loss. It neither changes nor retains payload.
func (r *Recorder) HandleLinkEntry(source netip.AddrPort, payload []byte, ipSize int) {
	r.tap.handlePacket(linkPacket{r.getElapsed(), source, payload, ipSize})
}

// HandleLinkExit takes each datagram that the downlink delivers.
func (r *Recorder) HandleLinkExit(payload []byte) {
	if enteredAt, isFound := r.tap.transits.find(payload); isFound {
		now := r.getElapsed()
		raiseMillis(&r.getSample(now).QueueDelayMillis, now-enteredAt-r.config.Member.Down.Delay)
	}
}

func (t *downlinkTap) startSession() {
	t.closeSession()
	t.cipher, t.earlyPackets, t.hasSession, t.hasPath = nil, nil, true, false
}

func (t *downlinkTap) closeSession() {
	for _, node := range t.nodes {
		node.window.close()
	}
	t.nodes = nil
}

func (t *downlinkTap) handleKeys(keys secure.Keys) {
	cipher, err := t.recorder.config.Crypto.NewCipher(secure.CipherConfig{Keys: keys, Role: secure.RoleClient, AcceptsReplays: true})
	if err != nil {
		t.recorder.addViolation(PromiseDecodability, t.recorder.getElapsed(), "the session's packets cannot be decrypted: %v", err)
		return
	}
	t.cipher, t.keys = cipher, keys
	for _, packet := range t.earlyPackets {
		t.handlePacket(packet)
	}
	t.earlyPackets = nil
}

func (t *downlinkTap) handlePacket(packet linkPacket) {
	traffic := TrafficControl
	t.scratch = slices.Grow(t.scratch[:0], len(packet.payload))
	switch kind := secure.ClassifyPacket(packet.payload); {
	case kind != secure.PacketRTP && kind != secure.PacketRTCP:
		for _, node := range slices.Backward(t.nodes) {
			if node.address == packet.source {
				node.window.addUnstamped(packet.at, packet.ipSize)
				break
			}
		}
	case t.cipher == nil:
		if t.hasSession && len(t.earlyPackets) < maxEarlyPackets {
			packet.payload = slices.Clone(packet.payload)
			t.earlyPackets = append(t.earlyPackets, packet)
		}
		return
	case kind == secure.PacketRTCP:
		t.handleRTCP(&packet)
	default:
		traffic = t.handleRTP(&packet)
	}
	t.recorder.getSample(packet.at).Bytes[traffic] += uint32(packet.ipSize)
}

func (t *downlinkTap) handleRTCP(packet *linkPacket) {
	plaintext, err := t.cipher.DecryptRTCP(t.scratch, packet.payload)
	if err != nil {
		// It belongs to an earlier session, and the client discards it too.
		return
	}
	ssrc := binary.BigEndian.Uint32(packet.payload[4:])
	node := t.getNode(packet, ssrc)
	node.window.addUnstamped(packet.at, packet.ipSize)

	// RFC 7714 puts the SRTCP index last; RFC 3711 puts the authentication tag after it.
	indexOffset := len(packet.payload) - 4
	if t.keys.Profile == secure.ProfileAESCM {
		indexOffset -= t.keys.GetRTPOverhead()
	}
	index := int64(binary.BigEndian.Uint32(packet.payload[indexOffset:]) & math.MaxInt32)
	if _, err := node.getStream(ssrc).rtcpNonces.add(index, packet.payload); err != nil {
		t.recorder.addViolation(PromiseDecodability, packet.at, "SRTCP SSRC %#x from %s: %v", ssrc, packet.source, err)
	}

	var header rtcp.Header
	for ; header.Unmarshal(plaintext) == nil; plaintext = plaintext[min(len(plaintext), 4*(int(header.Length)+1)):] {
		if header.Type == rtcp.TypePayloadSpecificFeedback && (header.Count == rtcp.FormatPLI || header.Count == rtcp.FormatFIR) {
			t.recorder.record.KeyframeRequests = append(t.recorder.record.KeyframeRequests, packet.at)
		}
	}
}

func (t *downlinkTap) handleRTP(packet *linkPacket) TrafficKind {
	plaintext, err := t.cipher.DecryptRTP(t.scratch, packet.payload)
	if err != nil {
		return TrafficControl
	}
	if err := t.packet.Unmarshal(plaintext); err != nil {
		t.recorder.addViolation(PromiseDecodability, packet.at, "malformed RTP packet from %s: %v", packet.source, err)
		return TrafficControl
	}
	ssrc := t.packet.SSRC
	node := t.getNode(packet, ssrc)
	stream := node.getStream(ssrc)
	isRepeat, err := stream.rtpNonces.add(stream.rtpNonces.unwrapSequence(t.packet.SequenceNumber), packet.payload)
	if err != nil {
		t.recorder.addViolation(PromiseDecodability, packet.at, "SRTP SSRC %#x from %s: %v", ssrc, packet.source, err)
	}
	if isRepeat {
		// A replayed ciphertext carries the estimate and send time of its original.
		node.window.addUnstamped(packet.at, packet.ipSize)
	} else {
		node.addPacket(packet, &t.packet.Header)
		t.transits.add(packet.payload, packet.at)
	}

	switch _, kind, slot := profile.ParseSSRC(ssrc); {
	case kind == profile.StreamAudio:
		t.handleAudio(packet.at)
		return TrafficAudio
	case kind == profile.StreamBeacon:
		return TrafficControl
	case kind == profile.StreamVideo && !isRepeat:
		return stream.video.handlePacket(&t.packet, videoContext{t.recorder, node, slot, packet.at})
	case len(t.packet.Payload) == 0:
		return TrafficPadding
	default:
		return TrafficRTX
	}
}

// handleAudio notes the packet's primary frame as forwarded.
func (t *downlinkTap) handleAudio(at time.Duration) {
	frame := t.packet.Payload
	if t.packet.PayloadType == profile.PayloadTypeAudioRED {
		_, frame = findPrimaryBlock(frame)
	}
	tag, isSpoken := testmedia.ParseAudioTag(frame)
	if !isSpoken {
		return
	}
	t.recorder.record.ForwardedSpeech.addFrame(tag.CaptureAt, MaxSilence)
	if !t.recorder.checkSender(tag.Sender) {
		return
	}
	voice := t.recorder.getVoice(tag.Sender)
	t.recorder.noteCapture(&voice.LastCaptureAt, tag.CaptureAt)
	if t.recorder.canBeOnTime(at-tag.CaptureAt, MediaDeadline) {
		voice.Forwarded.Add(getAudioSpan(tag.CaptureAt))
	}
}

// canBeOnTime reports whether an idle downlink delivers media of the given age within deadline.
func (r *Recorder) canBeOnTime(age, deadline time.Duration) bool {
	link := &r.config.Member.Down
	return age+link.Delay+link.Jitter <= deadline
}

// findPrimaryBlock returns the last block of an RFC 2198 payload, or nil if that is malformed.
func findPrimaryBlock(payload []byte) (payloadType uint8, block []byte) {
	redundantSize := 0
	for len(payload) >= 4 && payload[0]&0x80 != 0 {
		redundantSize += int(binary.BigEndian.Uint16(payload[2:]) & 0x3ff)
		payload = payload[4:]
	}
	if len(payload) <= redundantSize {
		return 0, nil
	}
	return payload[0], payload[1+redundantSize:]
}

func (n *nodeTraffic) getStream(ssrc uint32) *tappedStream {
	index := int(ssrc - n.epoch.GetRTCPSSRC())
	for index >= len(n.streams) {
		n.streams = append(n.streams, nil)
	}
	if n.streams[index] == nil {
		n.streams[index] = &tappedStream{}
	}
	return n.streams[index]
}

// getNode returns the state of the epoch that ssrc belongs to, and records a change of path.
func (t *downlinkTap) getNode(packet *linkPacket, ssrc uint32) *nodeTraffic {
	record := &t.recorder.record
	previousAt := record.LastPacketAt
	record.LastPacketAt = packet.at
	epoch, _, _ := profile.ParseSSRC(ssrc)
	for _, node := range slices.Backward(t.nodes) {
		if node.epoch == epoch {
			if packet.at-previousAt > MaxSilence {
				record.Silences = append(record.Silences, Span{previousAt, packet.at})
			}
			return node
		}
	}
	node := &nodeTraffic{epoch: epoch, address: packet.source}
	node.window = bitrateWindow{recorder: t.recorder, node: node}
	if !t.hasPath || epoch > record.Paths[len(record.Paths)-1].Epoch {
		record.Paths, t.hasPath = append(record.Paths, Path{packet.at, packet.source, epoch, previousAt}), true
		for _, other := range t.nodes {
			other.isCurrent = false
		}
		node.isCurrent = true
	}
	t.nodes = append(t.nodes, node)
	return node
}

// transitTable remembers when a sample of the RTP packets entered the link.
type transitTable [transitModulus]struct {
	key uint64
	at  time.Duration
}

// getTransitKey selects every fourth packet of each SSRC.
func getTransitKey(packet []byte) (key uint64, isSelected bool) {
	if secure.ClassifyPacket(packet) != secure.PacketRTP || packet[3]%4 != 0 {
		return 0, false
	}
	return uint64(binary.BigEndian.Uint32(packet[8:]))<<16 | uint64(binary.BigEndian.Uint16(packet[2:])), true
}

// transitModulus is a prime, so that every bit of a key affects its position.
const transitModulus = 61

func (t *transitTable) add(packet []byte, at time.Duration) {
	if key, isSelected := getTransitKey(packet); isSelected {
		entry := &t[key%transitModulus]
		entry.key, entry.at = key, at
	}
}

func (t *transitTable) find(packet []byte) (enteredAt time.Duration, isFound bool) {
	key, isSelected := getTransitKey(packet)
	if entry := &t[key%transitModulus]; isSelected && entry.key == key {
		entry.key = 0
		return entry.at, true
	}
	return 0, false
}
