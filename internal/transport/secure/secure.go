// Package secure defines DTLS-SRTP as its users see it. Package dtls
// implements it for real sockets; the simulator has a deterministic model.
package secure

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Role is the DTLS role. A node is always the server.
type Role uint8

// The DTLS roles.
const (
	RoleServer Role = iota
	RoleClient
)

// SRTP protection profiles, by their DTLS identifiers.
const (
	ProfileAESCM  uint16 = 0x0001
	ProfileAESGCM uint16 = 0x0007
)

// MaxOverhead is the most that encryption adds to an RTP or RTCP packet.
const MaxOverhead = 20

// HandshakeTimeout is the time after which an incomplete handshake fails.
const HandshakeTimeout = 30 * time.Second

// Errors of Cipher's decrypt methods.
var (
	ErrAuthentication = errors.New("packet is truncated or has an invalid authentication tag")
	ErrReplay         = errors.New("packet index was already received")
	ErrTooManySSRCs   = errors.New("SSRC count exceeds MaxInboundSSRCs")
)

// Keys are the result of a handshake, equal at both ends.
type Keys struct {
	Profile uint16
	// Material is the DTLS-SRTP exporter output.
	Material []byte
}

// GetRTPOverhead returns the bytes that encryption adds to an RTP packet.
func (k Keys) GetRTPOverhead() int {
	if k.Profile == ProfileAESCM {
		return 10
	}
	return 16
}

// SwapRoles exchanges the client's and the server's key and salt. After a handshake in which
// the node was the DTLS client, both ends call it, so that a node's Cipher always has RoleServer.
func (k Keys) SwapRoles() Keys {
	const keySize = 16
	keys, salts := k.Material[:2*keySize], k.Material[2*keySize:]
	return Keys{k.Profile, slices.Concat(keys[keySize:], keys[:keySize], salts[len(salts)/2:], salts[:len(salts)/2])}
}

// FormatFingerprint returns a certificate's digest as in SDP: "sha-256 AB:CD:...".
func FormatFingerprint(digest [sha256.Size]byte) string {
	return "sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", digest), " ", ":")
}

// Suite creates the handshakes and ciphers of one event loop, with one certificate.
type Suite interface {
	// GetFingerprint returns the certificate's fingerprint; see FormatFingerprint.
	GetFingerprint() string
	// StartHandshake starts a handshake. A client sends its first flight unprompted.
	StartHandshake(config HandshakeConfig) Handshake
	NewCipher(config CipherConfig) (Cipher, error)
}

// HandshakeConfig configures a Handshake. Its callbacks run on the event loop,
// never during StartHandshake and never after Close.
type HandshakeConfig struct {
	Role              Role
	RemoteFingerprint string
	// Send transmits one datagram, which is valid only during the call.
	Send func(packet []byte)
	// HandleEarlyKeys, if it is set, may get the keys of RoleClient right after its last flight is first sent, one round trip
	// before HandleResult (False Start, RFC 7918). The server is authenticated by then, but may not receive that flight.
	HandleEarlyKeys func(keys Keys)
	// HandleResult is called at most once.
	HandleResult func(keys Keys, err error)
}

// Handshake is a DTLS handshake in progress. A client closes it after the
// result. A server keeps it until the first authenticated SRTP or SRTCP
// packet, because the client may have lost the last flight.
type Handshake interface {
	// HandlePacket takes one DTLS datagram, which it does not retain.
	HandlePacket(packet []byte)
	// Close frees the handshake and sends nothing. It is idempotent.
	Close()
}

// CipherConfig configures a Cipher.
type CipherConfig struct {
	Keys Keys
	// Role selects the key that encrypts; the other key decrypts.
	Role Role
	// InboundIndexes continues the inbound streams of another Cipher. Each may
	// be up to 65,536 packets out of date.
	InboundIndexes []StreamIndex
	// MaxInboundSSRCs bounds the state that the peer can create, for RTP and
	// RTCP separately; 0 means no limit.
	MaxInboundSSRCs int
	// AcceptsReplays decrypts duplicates too, as an observer needs.
	AcceptsReplays bool
}

// StreamIndex is the highest packet index of one SSRC: the rollover counter
// above the 16-bit sequence number.
type StreamIndex struct {
	SSRC  uint32
	Index uint64
	// RTCPIndex is the highest SRTCP index. Either index is 0 if no such packet has arrived.
	RTCPIndex uint64
}

// Flow is one protocol in one direction.
type Flow uint8

// The flows.
const (
	InboundRTP Flow = iota
	InboundRTCP
	OutboundRTP
	OutboundRTCP
)

// PrefetchStageCount is the number of stages of Cipher.Prefetch.
const PrefetchStageCount = 3

// Cipher is the SRTP state of one end of a session. With AES-GCM it allocates nothing per packet.
type Cipher interface {
	// EncryptRTP encrypts in place and appends the tag, so packet needs
	// MaxOverhead spare capacity. The caller may repeat an SSRC and sequence
	// number only with a byte-identical packet, which yields the same ciphertext.
	EncryptRTP(packet []byte) ([]byte, error)
	// EncryptRTCP is EncryptRTP for a compound RTCP packet.
	EncryptRTCP(packet []byte) ([]byte, error)
	// DecryptRTP does not modify packet. The result aliases packet or scratch,
	// whose capacity should be at least len(packet).
	DecryptRTP(scratch, packet []byte) ([]byte, error)
	// DecryptRTCP is DecryptRTP for a compound RTCP packet.
	DecryptRTCP(scratch, packet []byte) ([]byte, error)
	// GetInboundIndexes returns a copy of the inbound streams' indexes.
	GetInboundIndexes() []StreamIndex
	// Prefetch runs one of PrefetchStageCount stages for a packet of flow; see package prefetch.
	Prefetch(stage int, flow Flow)
}
