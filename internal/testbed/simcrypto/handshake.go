// Package simcrypto is a deterministic, sans-IO model of DTLS-SRTP for the
// simulator and for tests. It has the real flights, sizes and retransmission,
// and provides no security.
package simcrypto

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// The flights of DTLS 1.2 without a cookie exchange. The client sends the even ones.
const (
	flightClientHello = iota
	flightServerHello
	flightClientFinished
	flightServerFinished
)

// flightSizes are typical UDP payload sizes with ECDSA certificates.
var flightSizes = [...]int{160, 720, 580, 75}

// Offsets in a flight, after the DTLS content type in byte 0.
const (
	flightOffset   = 1
	identityOffset = 2
	secretOffset   = identityOffset + 8
	minFlightSize  = secretOffset + 8
)

const (
	contentTypeHandshake = 22
	materialSize         = 56
	flightInterval       = 200 * time.Millisecond
)

var (
	errTimeout     = errors.New("DTLS handshake: timeout")
	errFingerprint = errors.New("DTLS handshake: certificate fingerprint differs from the signalled one")
)

type suite struct {
	loop     *eventloop.Loop
	random   *rand.Rand
	identity uint64
}

// NewSuite returns a Suite with an identity drawn from random.
func NewSuite(loop *eventloop.Loop, random *rand.Rand) secure.Suite {
	return &suite{loop, random, random.Uint64()}
}

func formatIdentity(identity uint64) string {
	return secure.FormatFingerprint(sha256.Sum256(binary.BigEndian.AppendUint64(nil, identity)))
}

func (s *suite) GetFingerprint() string { return formatIdentity(s.identity) }

func (*suite) NewCipher(config secure.CipherConfig) (secure.Cipher, error) { return NewCipher(config) }

type handshake struct {
	suite  *suite
	config secure.HandshakeConfig
	secret uint64
	// sentFlight is the flight that this end repeats; a server starts at -1.
	sentFlight      int
	isClosed        bool
	retransmitTimer *eventloop.Timer
	timeoutTimer    *eventloop.Timer
}

func (s *suite) StartHandshake(config secure.HandshakeConfig) secure.Handshake {
	h := &handshake{suite: s, config: config, secret: s.random.Uint64(), sentFlight: -1}
	h.retransmitTimer = s.loop.NewTimer(h.sendFlight)
	h.timeoutTimer = s.loop.RunAfter(secure.HandshakeTimeout, func() { h.fail(errTimeout) })
	if config.Role == secure.RoleClient {
		h.sentFlight = flightClientHello
		h.retransmitTimer.SetAfter(0)
	}
	return h
}

func (h *handshake) sendFlight() {
	if h.sentFlight != flightServerFinished {
		h.retransmitTimer.SetAfter(flightInterval)
	}
	packet := make([]byte, flightSizes[h.sentFlight])
	packet[0], packet[flightOffset] = contentTypeHandshake, byte(h.sentFlight)
	binary.BigEndian.PutUint64(packet[identityOffset:], h.suite.identity)
	binary.BigEndian.PutUint64(packet[secretOffset:], h.secret)
	h.config.Send(packet)
}

func (h *handshake) HandlePacket(packet []byte) {
	if h.isClosed || len(packet) < minFlightSize {
		return
	}
	flight := int(packet[flightOffset])
	if h.sentFlight == flightServerFinished {
		if flight == flightClientFinished {
			h.sendFlight()
		}
		return
	}
	if flight != h.sentFlight+1 {
		return
	}
	carriesCertificate := flight == flightServerHello || flight == flightClientFinished
	if carriesCertificate && formatIdentity(binary.BigEndian.Uint64(packet[identityOffset:])) != h.config.RemoteFingerprint {
		h.fail(errFingerprint)
		return
	}
	keys := deriveKeys(h.secret ^ binary.BigEndian.Uint64(packet[secretOffset:]))
	if flight == flightServerFinished {
		h.Close()
	} else {
		h.sentFlight = flight + 1
		h.sendFlight()
	}
	if flight == flightServerHello && h.config.HandleEarlyKeys != nil {
		h.config.HandleEarlyKeys(keys)
	}
	if flight >= flightClientFinished {
		h.stopTimers()
		h.config.HandleResult(keys, nil)
	}
}

func deriveKeys(sharedSecret uint64) secure.Keys {
	generator := rand.NewPCG(sharedSecret, sharedSecret)
	material := make([]byte, 0, materialSize)
	for len(material) < materialSize {
		material = binary.BigEndian.AppendUint64(material, generator.Uint64())
	}
	return secure.Keys{Profile: secure.ProfileAESGCM, Material: material}
}

func (h *handshake) fail(err error) {
	h.Close()
	h.config.HandleResult(secure.Keys{}, err)
}

func (h *handshake) stopTimers() {
	h.retransmitTimer.Stop()
	h.timeoutTimer.Stop()
}

func (h *handshake) Close() {
	h.isClosed = true
	h.stopTimers()
}
