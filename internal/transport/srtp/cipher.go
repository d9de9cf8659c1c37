// Package srtp implements secure.Cipher: SRTP and SRTCP (RFC 3711) with AES-GCM
// (RFC 7714) or AES-CM, on the standard library's primitives. Inbound streams
// can continue from another node's packet indexes, as a takeover needs.
//
// It replaces pion/srtp, whose per-packet bookkeeping cost more than the
// encryption (journal/media-cost.md). The tests compare every output with pion's.
package srtp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/transport/secure"
)

const (
	rtpHeaderSize  = 12
	rtcpHeaderSize = 8
	// encryptedFlag is the top bit of the SRTCP index field.
	encryptedFlag = 1 << 31
)

var (
	errTruncatedHeader = errors.New("packet is shorter than its header")
	errIndexExhausted  = errors.New("SRTCP index would repeat")
)

// flow is RTP or RTCP in one direction.
type flow struct {
	transform transform
	// gcm is the target of transform for AES-GCM. A separate allocation would be one more dependent cache miss.
	gcm     gcmTransform
	streams streamTable
}

type sessionCipher struct {
	flows [secure.OutboundRTCP + 1]flow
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
	isServer := config.Role == secure.RoleServer
	inbound := streamTable{maxCount: config.MaxInboundSSRCs, detectsReplays: !config.AcceptsReplays}
	c := &sessionCipher{[...]flow{
		secure.OutboundRTP:  {transform: newTransform(config.Keys, isServer, labelRTP)},
		secure.OutboundRTCP: {transform: newTransform(config.Keys, isServer, labelRTCP)},
		secure.InboundRTP:   {transform: newTransform(config.Keys, !isServer, labelRTP), streams: inbound},
		secure.InboundRTCP:  {transform: newTransform(config.Keys, !isServer, labelRTCP), streams: inbound},
	}}
	for _, restored := range config.InboundIndexes {
		c.flows[secure.InboundRTP].streams.restoreStream(restored.SSRC, restored.Index)
		c.flows[secure.InboundRTCP].streams.restoreStream(restored.SSRC, restored.RTCPIndex)
	}
	for index := range c.flows {
		f := &c.flows[index]
		if gcm, isGCM := f.transform.(*gcmTransform); isGCM {
			f.gcm, f.transform = *gcm, &f.gcm
		}
	}
	return c, nil
}

// getRTPHeaderSize includes the CSRCs and the extension. It returns 0 for a truncated header.
func getRTPHeaderSize(packet []byte) int {
	if len(packet) < rtpHeaderSize {
		return 0
	}
	size := rtpHeaderSize + 4*int(packet[0]&0x0F)
	if hasExtension := packet[0]&0x10 != 0; hasExtension {
		if size += 4; size <= len(packet) {
			size += 4 * int(binary.BigEndian.Uint16(packet[size-2:]))
		}
	}
	if size > len(packet) {
		return 0
	}
	return size
}

func (c *sessionCipher) EncryptRTP(packet []byte) ([]byte, error) {
	headerSize := getRTPHeaderSize(packet)
	if headerSize == 0 {
		return nil, errTruncatedHeader
	}
	streams := &c.flows[secure.OutboundRTP].streams
	s := streams.getOrAddStream(binary.BigEndian.Uint32(packet[8:]))
	index := s.estimateIndex(binary.BigEndian.Uint16(packet[2:]))
	s.markReceived(index)
	return c.flows[secure.OutboundRTP].transform.sealRTP(packet, headerSize, s.ssrc, index), nil
}

func (c *sessionCipher) EncryptRTCP(packet []byte) ([]byte, error) {
	if len(packet) < rtcpHeaderSize {
		return nil, errTruncatedHeader
	}
	s := c.flows[secure.OutboundRTCP].streams.getOrAddStream(binary.BigEndian.Uint32(packet[4:]))
	if s.highestIndex+1 >= encryptedFlag {
		return nil, errIndexExhausted
	}
	s.highestIndex++
	return c.flows[secure.OutboundRTCP].transform.sealRTCP(packet, s.ssrc, uint32(s.highestIndex)), nil
}

func (c *sessionCipher) DecryptRTP(scratch, packet []byte) ([]byte, error) {
	headerSize := getRTPHeaderSize(packet)
	if headerSize == 0 {
		return nil, secure.ErrAuthentication
	}
	f := &c.flows[secure.InboundRTP]
	s, err := f.streams.findInboundStream(binary.BigEndian.Uint32(packet[8:]))
	if err != nil {
		return nil, err
	}
	index := s.estimateIndex(binary.BigEndian.Uint16(packet[2:]))
	var plaintext []byte
	ok, failure := false, secure.ErrReplay
	if !s.isReplay(index) {
		plaintext, ok = f.transform.openRTP(scratch, packet, headerSize, s.ssrc, index)
		failure = secure.ErrAuthentication
	}
	if !ok && !s.hasStarted {
		// The sequence number may have wrapped since the replica, or before the first packet that arrived.
		index += 1 << 16
		plaintext, ok = f.transform.openRTP(scratch, packet, headerSize, s.ssrc, index)
	}
	if !ok {
		return nil, failure
	}
	f.streams.acceptInbound(s, index)
	return plaintext, nil
}

func (c *sessionCipher) DecryptRTCP(scratch, packet []byte) ([]byte, error) {
	f := &c.flows[secure.InboundRTCP]
	indexField, ok := f.transform.readRTCPIndexField(packet)
	if !ok || indexField&encryptedFlag == 0 {
		return nil, secure.ErrAuthentication
	}
	s, err := f.streams.findInboundStream(binary.BigEndian.Uint32(packet[4:]))
	if err != nil {
		return nil, err
	}
	index := indexField &^ encryptedFlag
	if s.isReplay(uint64(index)) {
		return nil, secure.ErrReplay
	}
	plaintext, ok := f.transform.openRTCP(scratch, packet, s.ssrc, index)
	if !ok {
		return nil, secure.ErrAuthentication
	}
	f.streams.acceptInbound(s, uint64(index))
	return plaintext, nil
}

func (c *sessionCipher) GetInboundIndexes() []secure.StreamIndex {
	streams := c.flows[secure.InboundRTP].streams.streams
	indexes := make([]secure.StreamIndex, len(streams))
	for i := range streams {
		indexes[i] = secure.StreamIndex{SSRC: streams[i].ssrc, Index: streams[i].highestIndex}
	}
	for _, s := range c.flows[secure.InboundRTCP].streams.streams {
		i := slices.IndexFunc(indexes, func(index secure.StreamIndex) bool { return index.SSRC == s.ssrc })
		if i < 0 {
			i, indexes = len(indexes), append(indexes, secure.StreamIndex{SSRC: s.ssrc})
		}
		indexes[i].RTCPIndex = s.highestIndex
	}
	return indexes
}
