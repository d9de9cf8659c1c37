package main

import (
	"net/netip"
	"time"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/downlink"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

const (
	// The check intervals are Chromium's.
	connectingCheckInterval = 48 * time.Millisecond
	connectedCheckInterval  = 2500 * time.Millisecond
	candidatePriority       = 110 << 24
	ipv4Overhead            = 28
	rtpSSRCOffset           = 8
)

// transport is a peer connection to LiveKit with the synthetic client's own
// uplink and downlink. It is a controlling ICE agent with one candidate pair.
type transport struct {
	environment sdk.Environment
	config      *sdk.Config
	handleError func(error)

	localUsername, localPassword                      string
	remoteUsername, remotePassword, remoteFingerprint string
	remoteAddress                                     netip.AddrPort
	codec                                             ice.Codec
	checkTimer                                        *eventloop.Timer

	handshake secure.Handshake
	cipher    secure.Cipher
	// sender is nil until the handshake completes.
	sender *uplink.Sender
	// receivers is indexed by the epoch of an alias, less one.
	receivers []*downlink.Receiver
	// microphoneSSRC replaces the sender's own, because LiveKit needs it in the offer.
	microphoneSSRC            uint32
	aliases                   aliases
	header                    rtp.Header
	sendBuffer, receiveBuffer [1500]byte
}

func newTransport(environment sdk.Environment, config *sdk.Config, handleError func(error)) *transport {
	t := &transport{
		environment: environment, config: config, handleError: handleError, microphoneSSRC: environment.Random.Uint32() | 1,
		aliases: aliases{toAlias: map[uint32]uint32{}, toRemote: map[uint32]uint32{}},
	}
	t.localUsername, t.localPassword = ice.NewCredentials(environment.Random)
	t.checkTimer = environment.Loop.NewTimer(t.sendCheck)
	return t
}

func (t *transport) close() {
	t.checkTimer.Stop()
	if t.handshake != nil {
		t.handshake.Close()
	}
	if t.sender != nil {
		t.sender.Close()
	}
	for _, receiver := range t.receivers {
		receiver.Close()
	}
	t.sender, t.remoteAddress = nil, netip.AddrPort{}
}

func (t *transport) send(packet []byte) {
	if t.remoteAddress.IsValid() {
		t.environment.Socket.SendDatagram(t.remoteAddress, packet)
	}
}

func (t *transport) sendCheck() {
	t.checkTimer.SetAfter(connectedCheckInterval)
	if t.sender == nil {
		t.checkTimer.SetAfter(connectingCheckInterval)
	}
	t.send(t.codec.EncodeRequest(ice.Request{
		TransactionID: ice.NewTransactionID(t.environment.Random), Priority: candidatePriority, IsControlling: true, Nomination: 1,
		LocalUsername: t.localUsername, RemoteUsername: t.remoteUsername, RemotePassword: t.remotePassword,
	}))
}

func (t *transport) handleDatagram(source netip.AddrPort, payload []byte) {
	switch kind := secure.ClassifyPacket(payload); {
	case source != t.remoteAddress:
	case kind == secure.PacketSTUN:
		t.handleSTUN(payload)
	case kind == secure.PacketDTLS && t.handshake != nil:
		t.handshake.HandlePacket(payload)
	case t.sender == nil:
	case kind == secure.PacketRTP:
		t.handleRTP(payload)
	case kind == secure.PacketRTCP:
		t.handleRTCP(payload)
	}
}

func (t *transport) handleSTUN(packet []byte) {
	switch message, err := t.codec.Decode(packet); {
	case err != nil:
	case message.Kind == ice.MessageRequest:
		t.send(t.codec.EncodeResponse(message.TransactionID, t.remoteAddress, t.localPassword))
	case message.Kind == ice.MessageResponse && t.handshake == nil:
		t.handshake = t.environment.Crypto.StartHandshake(secure.HandshakeConfig{
			Role: secure.RoleClient, RemoteFingerprint: t.remoteFingerprint, Send: t.send, HandleResult: t.handleKeys,
		})
	}
}

func (t *transport) handleKeys(keys secure.Keys, err error) {
	t.handshake.Close()
	if err == nil {
		t.cipher, err = t.environment.Crypto.NewCipher(secure.CipherConfig{Keys: keys, Role: secure.RoleClient})
	}
	if err != nil {
		t.handleError(err)
		return
	}
	config := t.config.Uplink
	config.PacketOverhead = keys.GetRTPOverhead() + ipv4Overhead
	config.HasAudioRED, config.HasAudioNACK, config.OmitsAudioTransportSequence = true, true, true
	t.sender = uplink.New(t.environment.Loop, t.environment.Random, config, t)
	t.sender.SetPublishing(t.config.Publishing)
}

func (t *transport) handleRTP(packet []byte) {
	plaintext, err := t.cipher.DecryptRTP(t.receiveBuffer[:0], packet)
	if err != nil {
		return
	}
	alias := replaceSSRC(plaintext[rtpSSRCOffset:], t.aliases.toAlias)
	if alias == 0 {
		return
	}
	epoch, _, _ := profile.ParseSSRC(alias)
	for len(t.receivers) < int(epoch) {
		config := t.config.Downlink
		config.VideoSlots, config.Capabilities = maxVideoTracks, profile.Capabilities{HasAudioRED: true, HasAudioNACK: true}
		receiver := downlink.New(t.environment.Loop, t.environment.Random, config, t.sender, t)
		t.receivers = append(t.receivers, receiver)
		receiver.SetEpoch(profile.Epoch(len(t.receivers)))
	}
	t.receivers[epoch-1].HandleRTP(plaintext)
}

func (t *transport) handleRTCP(packet []byte) {
	plaintext, err := t.cipher.DecryptRTCP(t.receiveBuffer[:0], packet)
	if err != nil {
		return
	}
	replaceRTCPSSRCs(plaintext, t.aliases.toAlias)
	t.sender.HandleRTCP(plaintext)
	for _, receiver := range t.receivers {
		receiver.HandleRTCP(plaintext)
	}
}

// SendRTP implements uplink.Output. It renames the decimal RIDs of package profile.
func (t *transport) SendRTP(packet []byte) {
	packet = append(t.sendBuffer[:0], packet...)
	if _, err := t.header.Unmarshal(packet); err != nil {
		return
	}
	if t.header.PayloadType == profile.PayloadTypeOpus || t.header.PayloadType == profile.PayloadTypeAudioRED {
		t.aliases.addAlias(t.microphoneSSRC, t.header.SSRC)
		replaceSSRC(packet[rtpSSRCOffset:], t.aliases.toRemote)
	}
	for _, id := range []uint8{profile.ExtensionRID, profile.ExtensionRepairedRID} {
		if rid := t.header.GetExtension(id); len(rid) == 1 {
			rid[0] = rids[rid[0]-'0']
		}
	}
	if encrypted, err := t.cipher.EncryptRTP(packet); err == nil {
		t.send(encrypted)
	}
}

// SendRTCP implements uplink.Output and downlink.Output.
func (t *transport) SendRTCP(packet []byte) {
	packet = append(t.sendBuffer[:0], packet...)
	replaceRTCPSSRCs(packet, t.aliases.toRemote)
	if encrypted, err := t.cipher.EncryptRTCP(packet); err == nil {
		t.send(encrypted)
	}
}
