package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
)

// A datagram is firstByte, the receiver's Route, the sender's Salt, a sequence number, and then a payload that AES-GCM
// has sealed with those as additional data.
const (
	// firstByte is in a range that RFC 7983 assigns to no protocol of a media port.
	firstByte    = 0x0c
	routeSize    = 8
	saltSize     = 16
	sequenceSize = 6
	headerSize   = 1 + routeSize + saltSize + sequenceSize
	tagSize      = 16
)

// Key is the secret that a receiver gives to its senders.
type Key [32]byte

// Route names one receiver among those of a port.
type Route [routeSize]byte

// Salt is random, and selects the cipher key of one direction of one Channel. So no nonce depends on an epoch or on
// any state that a takeover could repeat.
type Salt [saltSize]byte

// Receiver is what a sender must know of the other end.
type Receiver struct {
	Key   Key
	Route Route
}

// NewReceiver derives the route of the receiver with the given name, which must be unique among those with key.
func NewReceiver(key Key, name string) Receiver {
	return Receiver{Key: key, Route: Route(deriveBytes(key, nil, "route "+name, routeSize))}
}

func deriveBytes(key Key, salt []byte, purpose string, size int) []byte {
	derived, err := hkdf.Key(sha256.New, key[:], salt, "steadycall relay "+purpose, size)
	if err != nil {
		panic(err)
	}
	return derived
}

// ParseHeader reports false for a datagram of another protocol.
func ParseHeader(datagram []byte) (route Route, salt Salt, isValid bool) {
	if len(datagram) < headerSize+tagSize || datagram[0] != firstByte {
		return route, salt, false
	}
	return Route(datagram[1:]), Salt(datagram[1+routeSize:]), true
}

// NewProbe returns a datagram for route that has no payload, and sourceRoute at the start of its Salt.
func NewProbe(route, sourceRoute Route) []byte {
	datagram := make([]byte, headerSize+tagSize)
	datagram[0] = firstByte
	copy(datagram[1:], route[:])
	copy(datagram[1+routeSize:], sourceRoute[:])
	return datagram
}

// ParseProbe returns the sourceRoute of NewProbe, for a datagram with a valid header.
func ParseProbe(datagram []byte) (sourceRoute Route) { return Route(datagram[1+routeSize:]) }

// sealer encrypts or decrypts one direction.
type sealer struct {
	route Route
	salt  Salt
	aead  cipher.AEAD
	nonce [12]byte
}

func newSealer(receiver Receiver, salt Salt) *sealer {
	const keySize = 16
	block, err := aes.NewCipher(deriveBytes(receiver.Key, salt[:], "key", keySize))
	if err != nil {
		panic(err)
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return &sealer{route: receiver.Route, salt: salt, aead: aead}
}

// sealPayload overwrites buffer with a datagram. Each sequence must always be sealed with the same payload.
func (s *sealer) sealPayload(buffer []byte, sequence int64, payload []byte) []byte {
	binary.BigEndian.PutUint64(s.nonce[4:], uint64(sequence))
	header := append(append(append(buffer[:0], firstByte), s.route[:]...), s.salt[:]...)
	header = append(header, s.nonce[len(s.nonce)-sequenceSize:]...)
	return s.aead.Seal(header, s.nonce[:], payload, header)
}

// openDatagram appends the payload of a datagram with a valid header to buffer.
func (s *sealer) openDatagram(buffer, datagram []byte) (sequence int64, payload []byte, err error) {
	copy(s.nonce[len(s.nonce)-sequenceSize:], datagram[headerSize-sequenceSize:])
	payload, err = s.aead.Open(buffer, s.nonce[:], datagram[headerSize:], datagram[:headerSize])
	return int64(binary.BigEndian.Uint64(s.nonce[4:])), payload, err
}
