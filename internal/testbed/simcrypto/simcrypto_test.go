package simcrypto

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// runHandshake connects two ends, indexed by role, over a link that loses lossRate of the datagrams.
func runHandshake(seed uint64, lossRate float64, isFingerprintWrong bool) (keys [2]secure.Keys, errs [2]error) {
	loop, random := eventloop.New(1), rand.New(rand.NewPCG(seed, 0))
	suites := [2]secure.Suite{NewSuite(loop, random), NewSuite(loop, random)}
	var handshakes [2]secure.Handshake
	for role := range handshakes {
		fingerprint := suites[1-role].GetFingerprint()
		if isFingerprintWrong {
			fingerprint = suites[role].GetFingerprint()
		}
		handshakes[role] = suites[role].StartHandshake(secure.HandshakeConfig{
			Role: secure.Role(role), RemoteFingerprint: fingerprint,
			Send: func(packet []byte) {
				if random.Float64() >= lossRate {
					loop.RunAfter(20*time.Millisecond, func() { handshakes[1-role].HandlePacket(packet) })
				}
			},
			HandleResult: func(result secure.Keys, err error) { keys[role], errs[role] = result, err },
		})
	}
	loop.RunFor(time.Minute)
	return keys, errs
}

func TestHandshakeAgreesOnKeysUnderLoss(t *testing.T) {
	for seed := range uint64(50) {
		keys, errs := runHandshake(seed, 0.4, false)
		if len(keys[0].Material) != materialSize || !bytes.Equal(keys[0].Material, keys[1].Material) {
			t.Errorf("seed %d: keys %v, errors %v", seed, keys, errs)
		}
	}
}

func TestHandshakeRejectsUnsignalledIdentity(t *testing.T) {
	if _, errs := runHandshake(1, 0, true); !errors.Is(errs[secure.RoleClient], errFingerprint) || !errors.Is(errs[secure.RoleServer], errTimeout) {
		t.Errorf("expected a timeout and a fingerprint error, actual %v", errs)
	}
}

func TestTagDependsOnKeyAndContent(t *testing.T) {
	keys := deriveKeys(1)
	client, _ := NewCipher(secure.CipherConfig{Keys: keys, Role: secure.RoleClient})
	server, _ := NewCipher(secure.CipherConfig{Keys: keys})
	plaintext := make([]byte, 100)
	packet, _ := client.EncryptRTP(slices.Clone(plaintext))
	if actual, err := server.DecryptRTP(nil, packet); err != nil || !bytes.Equal(actual, plaintext) {
		t.Errorf("plaintext differs, error %v", err)
	}
	if _, err := client.DecryptRTP(nil, packet); !errors.Is(err, secure.ErrAuthentication) {
		t.Errorf("wrong key: expected ErrAuthentication, actual %v", err)
	}
	plaintext[50]++
	if other, _ := client.EncryptRTP(plaintext); bytes.Equal(other[100:], packet[100:]) || len(other) != 100+keys.GetRTPOverhead() {
		t.Errorf("tags % x and % x: expected different tags of the real size", other[100:], packet[100:])
	}
}
