// Package srtp implements secure.Cipher with pion/srtp. It adds what a takeover
// needs: inbound streams that continue from another node's packet indexes.
package srtp

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	pionsrtp "github.com/pion/srtp/v3"

	"github.com/curvato/steadycall/internal/transport/secure"
)

// Replay windows in packets. A larger one accepts later resends of audio and
// costs one bit per packet and SSRC.
const (
	rtpReplayWindow  = 1024
	rtcpReplayWindow = 128
)

// maxGuessedSSRCs bounds the unknown SSRCs for which a second rollover counter is tried.
const maxGuessedSSRCs = 32

const (
	masterKeySize  = 16
	rtpHeaderSize  = 12
	rtcpHeaderSize = 8
)

// GetMaterialSize returns the length of secure.Keys.Material for an SRTP profile.
func GetMaterialSize(profile uint16) (int, error) {
	switch profile {
	case secure.ProfileAESGCM:
		return 2 * (masterKeySize + 12), nil
	case secure.ProfileAESCM:
		return 2 * (masterKeySize + 14), nil
	default:
		return 0, fmt.Errorf("SRTP profile %#04x is not supported", profile)
	}
}

type inboundStream struct {
	secure.StreamIndex
	// isSynchronized means that a packet has confirmed the rollover counter.
	isSynchronized bool
}

type cipher struct {
	outbound, inbound *pionsrtp.Context
	streams           []inboundStream
	guessedSSRCCount  int
	rtcpSSRCCount     int
	maxSSRCCount      int
	// The headers are reused so that parsing does not allocate.
	rtpHeader  rtp.Header
	rtcpHeader rtcp.Header
}

// NewCipher returns the SRTP state of one end of a session.
func NewCipher(config secure.CipherConfig) (secure.Cipher, error) {
	materialSize, err := GetMaterialSize(config.Keys.Profile)
	if err != nil {
		return nil, err
	}
	if len(config.Keys.Material) != materialSize {
		return nil, fmt.Errorf("SRTP keying material has %d bytes, expected %d", len(config.Keys.Material), materialSize)
	}
	var inboundOptions []pionsrtp.ContextOption
	if !config.AcceptsReplays {
		inboundOptions = append(inboundOptions,
			pionsrtp.SRTPReplayProtection(rtpReplayWindow), pionsrtp.SRTCPReplayProtection(rtcpReplayWindow))
	}
	isServer := config.Role == secure.RoleServer
	outbound, outboundErr := newContext(config.Keys, isServer)
	inbound, inboundErr := newContext(config.Keys, !isServer, inboundOptions...)
	if err := errors.Join(outboundErr, inboundErr); err != nil {
		return nil, fmt.Errorf("derive SRTP session keys: %w", err)
	}
	c := &cipher{outbound: outbound, inbound: inbound, maxSSRCCount: config.MaxInboundSSRCs}
	for _, index := range config.InboundIndexes {
		c.streams = append(c.streams, inboundStream{StreamIndex: index})
	}
	return c, nil
}

// newContext splits the material as in RFC 5764: client key, server key, client salt, server salt.
func newContext(keys secure.Keys, isServerKey bool, options ...pionsrtp.ContextOption) (*pionsrtp.Context, error) {
	masterKeys, salts := keys.Material[:2*masterKeySize], keys.Material[2*masterKeySize:]
	key, salt := masterKeys[:masterKeySize], salts[:len(salts)/2]
	if isServerKey {
		key, salt = masterKeys[masterKeySize:], salts[len(salts)/2:]
	}
	return pionsrtp.CreateContext(key, salt, pionsrtp.ProtectionProfile(keys.Profile), options...)
}

func (c *cipher) EncryptRTP(packet []byte) ([]byte, error) {
	return c.outbound.EncryptRTP(packet, packet, &c.rtpHeader)
}

func (c *cipher) EncryptRTCP(packet []byte) ([]byte, error) {
	return c.outbound.EncryptRTCP(packet, packet, &c.rtcpHeader)
}

func (c *cipher) DecryptRTP(scratch, packet []byte) ([]byte, error) {
	if len(packet) < rtpHeaderSize {
		return nil, secure.ErrAuthentication
	}
	sequence, ssrc := binary.BigEndian.Uint16(packet[2:]), binary.BigEndian.Uint32(packet[8:])
	for i := range c.streams {
		stream := &c.streams[i]
		if stream.SSRC != ssrc {
			continue
		}
		if !stream.isSynchronized {
			return c.synchronizeStream(stream, sequence, scratch, packet)
		}
		plaintext, err := c.inbound.DecryptRTP(scratch[:0], packet, &c.rtpHeader)
		if err != nil {
			return nil, convertError(err)
		}
		stream.Index += uint64(max(0, int16(sequence-uint16(stream.Index))))
		return plaintext, nil
	}
	return c.addStream(ssrc, sequence, scratch, packet)
}

// addStream decrypts the first packet of an SSRC. The stream may have started
// just before a wrap, so a failure leaves it to synchronizeStream. That makes
// pion keep state for an unauthenticated SSRC, hence the separate limit.
func (c *cipher) addStream(ssrc uint32, sequence uint16, scratch, packet []byte) ([]byte, error) {
	if c.maxSSRCCount > 0 && len(c.streams) >= c.maxSSRCCount {
		return nil, secure.ErrTooManySSRCs
	}
	stream := inboundStream{secure.StreamIndex{SSRC: ssrc, Index: uint64(sequence)}, true}
	_, wasGuessed := c.inbound.ROC(ssrc)
	var plaintext []byte
	err := secure.ErrAuthentication
	if !wasGuessed {
		plaintext, err = c.inbound.DecryptRTP(scratch[:0], packet, &c.rtpHeader)
	}
	if err != nil && (wasGuessed || c.guessedSSRCCount < maxGuessedSSRCs) {
		if !wasGuessed {
			c.guessedSSRCCount++
		}
		plaintext, err = c.synchronizeStream(&stream, sequence, scratch, packet)
	}
	if err != nil {
		return nil, secure.ErrAuthentication
	}
	c.streams = append(c.streams, stream)
	return plaintext, nil
}

// synchronizeStream finds the rollover counter of a stream whose
// sequence number may have wrapped once since its index was recorded.
func (c *cipher) synchronizeStream(stream *inboundStream, sequence uint16, scratch, packet []byte) ([]byte, error) {
	recorded := uint32(stream.Index >> 16)
	for _, rolloverCount := range [...]uint32{recorded, recorded + 1} {
		c.inbound.SetROC(stream.SSRC, rolloverCount)
		if plaintext, err := c.inbound.DecryptRTP(scratch[:0], packet, &c.rtpHeader); err == nil {
			stream.Index, stream.isSynchronized = uint64(rolloverCount)<<16|uint64(sequence), true
			return plaintext, nil
		}
	}
	return nil, secure.ErrAuthentication
}

func (c *cipher) DecryptRTCP(scratch, packet []byte) ([]byte, error) {
	if len(packet) < rtcpHeaderSize {
		return nil, secure.ErrAuthentication
	}
	_, isKnown := c.inbound.Index(binary.BigEndian.Uint32(packet[4:]))
	if !isKnown && c.maxSSRCCount > 0 && c.rtcpSSRCCount >= c.maxSSRCCount {
		return nil, secure.ErrTooManySSRCs
	}
	plaintext, err := c.inbound.DecryptRTCP(scratch[:0], packet, &c.rtcpHeader)
	if err != nil {
		return nil, convertError(err)
	}
	if !isKnown {
		c.rtcpSSRCCount++
	}
	return plaintext, nil
}

func (c *cipher) GetInboundIndexes() []secure.StreamIndex {
	indexes := make([]secure.StreamIndex, 0, len(c.streams))
	for _, stream := range c.streams {
		indexes = append(indexes, stream.StreamIndex)
	}
	return indexes
}

func convertError(err error) error {
	// pion does not export its replay error.
	if cause := errors.Unwrap(err); cause != nil && cause.Error() == "duplicated packet" {
		return secure.ErrReplay
	}
	return secure.ErrAuthentication
}
