package srtp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"encoding/binary"
	"hash"
)

const cmTagSize = 10

// cmTransform is AES_CM_128_HMAC_SHA1_80, for clients without GCM. It is several times slower, and allocates.
type cmTransform struct {
	block cipher.Block
	mac   hash.Hash
	salt  [cmSaltSize]byte
}

func (t *cmTransform) applyKeystream(data []byte, ssrc uint32, index uint64) {
	counter := make([]byte, aes.BlockSize)
	writeNonce(counter, t.salt[:], ssrc, index)
	cipher.NewCTR(t.block, counter).XORKeyStream(data, data)
}

// computeTag covers content and then suffix, which is RTP's rollover counter or RTCP's index field.
func (t *cmTransform) computeTag(content []byte, suffix uint32) []byte {
	t.mac.Reset()
	t.mac.Write(content)
	t.mac.Write(binary.BigEndian.AppendUint32(nil, suffix))
	return t.mac.Sum(nil)[:cmTagSize]
}

func (t *cmTransform) sealRTP(packet []byte, headerSize int, ssrc uint32, index uint64) []byte {
	t.applyKeystream(packet[headerSize:], ssrc, index)
	return append(packet, t.computeTag(packet, uint32(index>>16))...)
}

func (t *cmTransform) openRTP(scratch, packet []byte, headerSize int, ssrc uint32, index uint64) ([]byte, bool) {
	end := len(packet) - cmTagSize
	if end < headerSize || !hmac.Equal(packet[end:], t.computeTag(packet[:end], uint32(index>>16))) {
		return nil, false
	}
	scratch = append(scratch[:0], packet[:end]...)
	t.applyKeystream(scratch[headerSize:], ssrc, index)
	return scratch, true
}

func (t *cmTransform) sealRTCP(packet []byte, ssrc, index uint32) []byte {
	t.applyKeystream(packet[rtcpHeaderSize:], ssrc, uint64(index))
	tag := t.computeTag(packet, encryptedFlag|index)
	return append(binary.BigEndian.AppendUint32(packet, encryptedFlag|index), tag...)
}

func (*cmTransform) readRTCPIndexField(packet []byte) (uint32, bool) {
	end := len(packet) - cmTagSize - rtcpIndexSize
	if end < rtcpHeaderSize {
		return 0, false
	}
	return binary.BigEndian.Uint32(packet[end:]), true
}

func (t *cmTransform) openRTCP(scratch, packet []byte, ssrc, index uint32) ([]byte, bool) {
	end := len(packet) - cmTagSize - rtcpIndexSize
	if !hmac.Equal(packet[end+rtcpIndexSize:], t.computeTag(packet[:end], encryptedFlag|index)) {
		return nil, false
	}
	scratch = append(scratch[:0], packet[:end]...)
	t.applyKeystream(scratch[rtcpHeaderSize:], ssrc, uint64(index))
	return scratch, true
}
