// Package workertest provides the smallest client of a media worker, for tests
// that have no control loop: ICE, DTLS, SRTP and one audio stream.
package workertest

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// Config configures a Client.
type Config struct {
	Loop            *eventloop.Loop
	Suite           secure.Suite
	Key             mediaplane.SessionKey
	NodeFingerprint string
	// Nodes are the addresses that the client checks.
	Nodes []netip.AddrPort
	// FirstSequence is the first RTP sequence number.
	FirstSequence uint16
	Send          func(destination netip.AddrPort, packet []byte)
	// HandleAudio receives the epoch of each audio packet from a node.
	HandleAudio func(epoch profile.Epoch)
}

// Client follows the last nomination, and speaks from when it has the keys.
type Client struct {
	// Description is the command that admits this client to the room of Config.Key.
	Description mediaplane.PutSession
	// OmitsSendTime removes the absolute send time extension, which Firefox's audio lacks.
	OmitsSendTime bool
	// IsPaused stops the audio and its timestamps.
	IsPaused bool

	config    Config
	codec     ice.Codec
	selected  netip.AddrPort
	handshake secure.Handshake
	cipher    secure.Cipher
	header    rtppacket.Header
}

// NewClient starts a Client on config.Loop.
func NewClient(config Config) *Client {
	memberID := config.Key.MemberID
	username, password := ice.NewCredentials(rand.New(rand.NewPCG(uint64(memberID), config.Key.SessionID)))
	c := &Client{config: config, Description: mediaplane.PutSession{
		Key:               config.Key,
		Rights:            protocol.Rights{CanPublish: true, CanSubscribe: true},
		Publishing:        protocol.Publishing{Microphone: true},
		RemoteFingerprint: config.Suite.GetFingerprint(),
		ICE: []ice.Generation{{
			Generation: 1, LocalUsername: username, LocalPassword: password, RemoteUsername: "client", RemotePassword: "password",
		}},
	}}
	c.header = rtppacket.Header{SSRC: uint32(memberID), Sequence: config.FirstSequence, PayloadType: profile.PayloadTypeOpus, AudioLevel: 20, IsVoice: true}
	c.header.AddExtension(profile.ExtensionAudioLevel)
	c.header.AddExtension(profile.ExtensionMID)
	config.Loop.RunEvery(100*time.Millisecond, c.sendChecks)
	config.Loop.RunEvery(20*time.Millisecond, c.sendAudio)
	return c
}

func (c *Client) sendChecks() {
	generation := c.Description.ICE[0]
	for _, node := range c.config.Nodes {
		c.config.Send(node, c.codec.EncodeRequest(ice.Request{
			LocalUsername: generation.RemoteUsername, RemoteUsername: generation.LocalUsername, RemotePassword: generation.LocalPassword,
		}))
	}
}

func (c *Client) sendAudio() {
	if c.cipher == nil || c.IsPaused {
		return
	}
	const opusCELT20Millis, payloadSize, samplesPerFrame = 0xF8, 80, 960
	header := c.header
	if !c.OmitsSendTime {
		header.AddExtension(profile.ExtensionAbsoluteSendTime)
		header.AbsoluteSendTime = uint32(rtppacket.ConvertToNTP(c.config.Loop.Now()) >> 14)
	}
	packet := append(append(header.Append(nil), opusCELT20Millis), make([]byte, payloadSize)...)
	c.header.Sequence, c.header.Timestamp = c.header.Sequence+1, c.header.Timestamp+samplesPerFrame
	if packet, err := c.cipher.EncryptRTP(packet); err == nil {
		c.config.Send(c.selected, packet)
	}
}

// HandlePacket takes one datagram from a node.
func (c *Client) HandlePacket(source netip.AddrPort, packet []byte) {
	switch kind := secure.ClassifyPacket(packet); {
	case kind == secure.PacketSTUN:
		c.handleSTUN(source, packet)
	case kind == secure.PacketDTLS && c.handshake != nil:
		c.handshake.HandlePacket(packet)
	case kind == secure.PacketRTP && c.cipher != nil:
		var parsed rtppacket.Packet
		if plaintext, err := c.cipher.DecryptRTP(nil, packet); err == nil && parsed.Parse(plaintext) == nil {
			if epoch, streamKind, _ := profile.ParseSSRC(parsed.SSRC); streamKind == profile.StreamAudio {
				c.config.HandleAudio(epoch)
			}
		}
	}
}

func (c *Client) handleSTUN(source netip.AddrPort, packet []byte) {
	message, err := c.codec.Decode(packet)
	if err != nil || message.Kind != ice.MessageRequest {
		return
	}
	c.config.Send(source, c.codec.EncodeResponse(message.TransactionID, source, c.Description.ICE[0].RemotePassword))
	if message.UseCandidate {
		c.selected = source
	}
	if message.UseCandidate && c.handshake == nil {
		role := secure.RoleClient
		if c.Description.Capabilities.IsDTLSPassive {
			role = secure.RoleServer
		}
		c.handshake = c.config.Suite.StartHandshake(secure.HandshakeConfig{
			Role:              role,
			RemoteFingerprint: c.config.NodeFingerprint,
			Send:              func(packet []byte) { c.config.Send(c.selected, packet) },
			HandleResult:      c.handleKeys,
		})
	}
}

func (c *Client) handleKeys(keys secure.Keys, err error) {
	c.handshake.Close()
	if err != nil {
		return
	}
	if c.Description.Capabilities.IsDTLSPassive {
		keys = keys.SwapRoles()
	}
	if c.cipher, err = c.config.Suite.NewCipher(secure.CipherConfig{Keys: keys, Role: secure.RoleClient}); err != nil {
		panic(fmt.Sprintf("the handshake's keys are invalid: %v", err))
	}
}

// SendReport sends an empty RTCP receiver report, which keeps a client without audio online.
func (c *Client) SendReport() {
	if packet, err := c.cipher.EncryptRTCP([]byte{0x80, 201, 0, 1, 0, 0, 0, byte(c.header.SSRC)}); err == nil {
		c.config.Send(c.selected, packet)
	}
}
