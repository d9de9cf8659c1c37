package simcrypto

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/curvato/steadycall/internal/transport/secure"
)

// A tag has the size of AES-GCM's: the key, four zero bytes, and a checksum of
// the content. SRTCP appends its index after it.
const (
	keySize       = 8
	tagSize       = 16
	rtcpIndexSize = 4
	minRTPSize    = 12
	minRTCPSize   = 8
	encryptedFlag = 1 << 31
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// cipher leaves the content readable. Packets are never corrupted in a
// simulation, so decryption compares only the key.
type cipher struct {
	outboundKey, inboundKey uint64
	rtcpIndexes             map[uint32]uint32
}

// NewCipher returns a null cipher with the packet overhead of AES-GCM. Two
// packets are equal after encryption only if their key and content were equal.
// It has no rollover counters and no replay protection.
func NewCipher(config secure.CipherConfig) (secure.Cipher, error) {
	material := config.Keys.Material
	if len(material) != materialSize {
		return nil, fmt.Errorf("SRTP keying material has %d bytes, expected %d", len(material), materialSize)
	}
	c := &cipher{binary.LittleEndian.Uint64(material), binary.LittleEndian.Uint64(material[keySize:]), map[uint32]uint32{}}
	if config.Role == secure.RoleServer {
		c.outboundKey, c.inboundKey = c.inboundKey, c.outboundKey
	}
	return c, nil
}

func (c *cipher) EncryptRTP(packet []byte) ([]byte, error) {
	checksum := crc32.Update(uint32(c.outboundKey), checksumTable, packet)
	return binary.BigEndian.AppendUint64(binary.LittleEndian.AppendUint64(packet, c.outboundKey), uint64(checksum)), nil
}

func (c *cipher) EncryptRTCP(packet []byte) ([]byte, error) {
	if len(packet) < minRTCPSize {
		return nil, fmt.Errorf("RTCP packet size %d is below %d", len(packet), minRTCPSize)
	}
	ssrc := binary.BigEndian.Uint32(packet[4:])
	c.rtcpIndexes[ssrc]++
	packet, err := c.EncryptRTP(packet)
	return binary.BigEndian.AppendUint32(packet, encryptedFlag|c.rtcpIndexes[ssrc]), err
}

func (c *cipher) DecryptRTP(_, packet []byte) ([]byte, error) {
	return c.removeTrailer(packet, tagSize, minRTPSize)
}

func (c *cipher) DecryptRTCP(_, packet []byte) ([]byte, error) {
	return c.removeTrailer(packet, tagSize+rtcpIndexSize, minRTCPSize)
}

func (c *cipher) removeTrailer(packet []byte, trailerSize, minContentSize int) ([]byte, error) {
	contentSize := len(packet) - trailerSize
	if contentSize < minContentSize || binary.LittleEndian.Uint64(packet[contentSize:]) != c.inboundKey {
		return nil, secure.ErrAuthentication
	}
	return packet[:contentSize:contentSize], nil
}

func (*cipher) GetInboundIndexes() []secure.StreamIndex { return nil }

func (*cipher) Prefetch(int, secure.Flow) {}
