package srtp

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"
)

const (
	gcmTagSize    = 16
	rtcpIndexSize = 4
)

// gcmTransform is AEAD_AES_128_GCM.
type gcmTransform struct {
	aead cipher.AEAD
	salt [gcmSaltSize]byte
	// These arguments of aead are fields so that they do not escape to the heap for each packet.
	nonce          [gcmSaltSize]byte
	associatedData [rtcpHeaderSize + rtcpIndexSize]byte
}

// writeNonce sets nonce to salt XOR (zero padding, 32-bit SSRC, 48-bit index).
func writeNonce(nonce, salt []byte, ssrc uint32, index uint64) {
	low := len(salt) - 8
	copy(nonce, salt)
	binary.BigEndian.PutUint16(nonce[low-2:], binary.BigEndian.Uint16(salt[low-2:])^uint16(ssrc>>16))
	binary.BigEndian.PutUint64(nonce[low:], binary.BigEndian.Uint64(salt[low:])^(uint64(ssrc)<<48|index))
}

func (t *gcmTransform) getNonce(ssrc uint32, index uint64) []byte {
	writeNonce(t.nonce[:], t.salt[:], ssrc, index)
	return t.nonce[:]
}

func (t *gcmTransform) sealRTP(packet []byte, headerSize int, ssrc uint32, index uint64) []byte {
	packet = slices.Grow(packet, gcmTagSize)
	t.aead.Seal(packet[headerSize:headerSize], t.getNonce(ssrc, index), packet[headerSize:], packet[:headerSize])
	return packet[:len(packet)+gcmTagSize]
}

func (t *gcmTransform) openRTP(scratch, packet []byte, headerSize int, ssrc uint32, index uint64) ([]byte, bool) {
	header := packet[:headerSize]
	plaintext, err := t.aead.Open(append(scratch[:0], header...), t.getNonce(ssrc, index), packet[headerSize:], header)
	return plaintext, err == nil
}

func (t *gcmTransform) getAssociatedData(packet []byte, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(t.associatedData[:0], packet[:rtcpHeaderSize]...), encryptedFlag|index)
}

func (t *gcmTransform) sealRTCP(packet []byte, ssrc, index uint32) []byte {
	packet = t.aead.Seal(packet[:rtcpHeaderSize], t.getNonce(ssrc, uint64(index)), packet[rtcpHeaderSize:], t.getAssociatedData(packet, index))
	return binary.BigEndian.AppendUint32(packet, encryptedFlag|index)
}

func (*gcmTransform) readRTCPIndexField(packet []byte) (uint32, bool) {
	if len(packet) < rtcpHeaderSize+gcmTagSize+rtcpIndexSize {
		return 0, false
	}
	return binary.BigEndian.Uint32(packet[len(packet)-rtcpIndexSize:]), true
}

func (t *gcmTransform) openRTCP(scratch, packet []byte, ssrc, index uint32) ([]byte, bool) {
	plaintext, err := t.aead.Open(append(scratch[:0], packet[:rtcpHeaderSize]...), t.getNonce(ssrc, uint64(index)),
		packet[rtcpHeaderSize:len(packet)-rtcpIndexSize], t.getAssociatedData(packet, index))
	return plaintext, err == nil
}
