package srtp

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/rtp"
	pionsrtp "github.com/pion/srtp/v3"

	"github.com/curvato/steadycall/internal/transport/secure"
)

// fixedExporter stands for the DTLS connection from which pion takes its keys.
type fixedExporter []byte

func (e fixedExporter) ExportKeyingMaterial(string, []byte, int) ([]byte, error) { return e, nil }

func newReferenceSender(t *testing.T, profile uint16, role secure.Role) *pionsrtp.Context {
	config := pionsrtp.Config{Profile: pionsrtp.ProtectionProfile(profile)}
	keyErr := config.ExtractSessionKeysFromDTLS(fixedExporter(newTestKeys(profile).Material), role == secure.RoleClient)
	reference, err := pionsrtp.CreateContext(config.Keys.LocalMasterKey, config.Keys.LocalMasterSalt, config.Profile)
	if err := errors.Join(keyErr, err); err != nil {
		t.Fatal(err)
	}
	return reference
}

func TestCiphertextsEqualPions(t *testing.T) {
	for _, profile := range []uint16{secure.ProfileAESGCM, secure.ProfileAESCM} {
		for _, role := range []secure.Role{secure.RoleServer, secure.RoleClient} {
			reference, random := newReferenceSender(t, profile, role), rand.New(rand.NewPCG(uint64(profile), uint64(role)))
			sender, receiver := newTestCipher(t, profile, secure.CipherConfig{Role: role}), newTestCipher(t, profile, secure.CipherConfig{Role: 1 - role})
			headers := []rtp.Header{{Version: 2, SSRC: random.Uint32()}, {Version: 2, SSRC: random.Uint32(), CSRC: []uint32{7}}}
			_ = headers[1].SetExtension(1, []byte{1, 2, 3, 4, 5})
			for step := range 1000 {
				header := &headers[step%2]
				header.SequenceNumber += uint16(1 + random.IntN(2000))
				plaintext, _ := (&rtp.Packet{Header: *header, Payload: bytes.Repeat([]byte{byte(step)}, random.IntN(1200))}).Marshal()
				expected, _ := reference.EncryptRTP(nil, plaintext, nil)
				actual, _ := sender.EncryptRTP(slices.Clone(plaintext))
				if decrypted, err := receiver.DecryptRTP(nil, expected); !bytes.Equal(actual, expected) || !bytes.Equal(decrypted, plaintext) {
					t.Fatalf("profile %d, role %d, step %d: RTP differs; error %v", profile, role, step, err)
				}
				plaintext = append([]byte{0x80, 201, 0, 1, 0xAB, 0xCD, 0, byte(step % 3)}, bytes.Repeat([]byte{byte(step)}, 4*random.IntN(20))...)
				expected, _ = reference.EncryptRTCP(nil, plaintext, nil)
				actual, _ = sender.EncryptRTCP(slices.Clone(plaintext))
				if decrypted, err := receiver.DecryptRTCP(nil, expected); !bytes.Equal(actual, expected) || !bytes.Equal(decrypted, plaintext) {
					t.Fatalf("profile %d, role %d, step %d: RTCP differs; error %v", profile, role, step, err)
				}
				if _, err := receiver.DecryptRTCP(nil, expected); !errors.Is(err, secure.ErrReplay) {
					t.Fatalf("profile %d, step %d: expected ErrReplay, actual %v", profile, step, err)
				}
			}
		}
	}
}

func TestReplayWindowMatchesModel(t *testing.T) {
	random, isReceived := rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	s := stream{window: new(replayWindow), highestIndex: 1 << 20}
	for step := range 100_000 {
		spread := []uint64{3, 100, 3 * replayWindowSize}[random.IntN(3)]
		index := s.highestIndex + random.Uint64N(spread) - spread*2/3
		expected := isReceived[index] || step > 0 && index+replayWindowSize <= s.highestIndex
		if actual := s.isReplay(index); actual != expected {
			t.Fatalf("step %d, index %d, highestIndex %d: expected %t, actual %t", step, index, s.highestIndex, expected, actual)
		}
		if !expected {
			isReceived[index] = true
			s.markReceived(index)
		}
	}
}

// FuzzDecrypt checks that any packet that can be encrypted is restored, and that no other input is accepted.
func FuzzDecrypt(f *testing.F) {
	f.Add(writeRTP(make([]byte, 1200), 1, 1)[:50], true)
	f.Add([]byte("\x80\xc9\x00\x01 thirty bytes of an RTCP packet\x80\x00\x00\x01"), false)
	f.Fuzz(func(t *testing.T, packet []byte, isGCM bool) {
		client, server := newCipherPair(t, map[bool]uint16{true: secure.ProfileAESGCM, false: secure.ProfileAESCM}[isGCM])
		for _, protocol := range []struct {
			encrypt func([]byte) ([]byte, error)
			decrypt func(_, _ []byte) ([]byte, error)
		}{{client.EncryptRTP, server.DecryptRTP}, {client.EncryptRTCP, server.DecryptRTCP}} {
			if _, err := protocol.decrypt(nil, packet); err == nil {
				t.Fatal("accepted an unencrypted packet")
			}
			if encrypted, err := protocol.encrypt(slices.Clone(packet)); err == nil {
				if actual, err := protocol.decrypt(nil, encrypted); err != nil || !bytes.Equal(actual, packet) {
					t.Fatalf("round trip: % x, error %v", actual, err)
				}
			}
		}
	})
}
