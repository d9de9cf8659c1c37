package srtp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/transport/secure"
)

func newTestKeys(profile uint16) secure.Keys {
	size, _ := GetMaterialSize(profile)
	keys := secure.Keys{Profile: profile, Material: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(keys.Material)
	return keys
}

func newTestCipher(t testing.TB, profile uint16, config secure.CipherConfig) secure.Cipher {
	t.Helper()
	config.Keys = newTestKeys(profile)
	cipher, err := NewCipher(config)
	if err != nil {
		t.Fatal(err)
	}
	return cipher
}

func newCipherPair(t testing.TB, profile uint16) (client, server secure.Cipher) {
	return newTestCipher(t, profile, secure.CipherConfig{Role: secure.RoleClient}), newTestCipher(t, profile, secure.CipherConfig{MaxInboundSSRCs: 2})
}

func writeRTP(buffer []byte, ssrc uint32, sequence uint16) []byte {
	packet := buffer[:1200]
	copy(packet, []byte{0x90, 96, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xBE, 0xDE, 0, 1, 0x11, 1, 2, 0})
	binary.BigEndian.PutUint16(packet[2:], sequence)
	binary.BigEndian.PutUint32(packet[8:], ssrc)
	return packet
}

func encryptRTP(t testing.TB, cipher secure.Cipher, ssrc uint32, sequence uint16) []byte {
	t.Helper()
	packet, err := cipher.EncryptRTP(writeRTP(make([]byte, 1500), ssrc, sequence))
	if err != nil {
		t.Fatal(err)
	}
	return packet
}

func expectDecryption(t *testing.T, cipher secure.Cipher, packet []byte, expected error) {
	t.Helper()
	if _, err := cipher.DecryptRTP(make([]byte, 1500), packet); !errors.Is(err, expected) {
		t.Fatalf("DecryptRTP(header % x): expected error %v, actual %v", packet[:12], expected, err)
	}
}

func TestCipherProtectsBothProfiles(t *testing.T) {
	for _, profile := range []uint16{secure.ProfileAESGCM, secure.ProfileAESCM} {
		client, server := newCipherPair(t, profile)
		packet, expected := encryptRTP(t, client, 1, 5), writeRTP(make([]byte, 1500), 1, 5)
		if overhead := (secure.Keys{Profile: profile}).GetRTPOverhead(); len(packet) != len(expected)+overhead {
			t.Errorf("profile %d: size %d, expected overhead %d", profile, len(packet), overhead)
		}
		if !bytes.Equal(packet, encryptRTP(t, client, 1, 5)) {
			t.Errorf("profile %d: a resend has a different ciphertext", profile)
		}
		corrupted := slices.Clone(packet)
		corrupted[100] ^= 1
		expectDecryption(t, server, corrupted, secure.ErrAuthentication)
		expectDecryption(t, client, packet, secure.ErrAuthentication)
		if actual, err := server.DecryptRTP(make([]byte, 1500), packet); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("profile %d: plaintext differs, error %v", profile, err)
		}
		expectDecryption(t, server, packet, secure.ErrReplay)

		report := []byte{0x80, 201, 0, 1, 0, 0, 0, 9}
		packet, _ = server.EncryptRTCP(slices.Grow(slices.Clone(report), secure.MaxOverhead))
		if actual, err := client.DecryptRTCP(make([]byte, 1500), packet); err != nil || !bytes.Equal(actual, report) {
			t.Errorf("profile %d: RTCP plaintext % x, error %v", profile, actual, err)
		}
	}
}

func TestRestoredCipherFindsRolloverCounter(t *testing.T) {
	for _, packetsSinceReplica := range []int{1, 200, 40000} {
		client, owner := newCipherPair(t, secure.ProfileAESGCM)
		index := 0
		for ; index < 3<<16-100; index += 1637 {
			expectDecryption(t, owner, encryptRTP(t, client, 1, uint16(index)), nil)
		}
		expectDecryption(t, owner, encryptRTP(t, client, 1, 65436), nil)
		standby := newTestCipher(t, secure.ProfileAESGCM, secure.CipherConfig{InboundIndexes: owner.GetInboundIndexes()})
		index = 3<<16 - 100 + packetsSinceReplica
		encryptRTP(t, client, 1, uint16(index-packetsSinceReplica/2))
		expectDecryption(t, standby, encryptRTP(t, client, 1, uint16(index)), nil)
		expectDecryption(t, standby, encryptRTP(t, client, 1, uint16(index+150)), nil)
		if actual := standby.GetInboundIndexes()[0].Index; actual != uint64(index+150) {
			t.Errorf("packetsSinceReplica %d: expected index %d, actual %d", packetsSinceReplica, index+150, actual)
		}
	}
}

func TestCipherAcceptsStreamThatWrappedBeforeItsFirstPacket(t *testing.T) {
	client, server := newCipherPair(t, secure.ProfileAESGCM)
	encryptRTP(t, client, 1, 65535)
	expectDecryption(t, server, encryptRTP(t, client, 1, 0), nil)
	expectDecryption(t, server, encryptRTP(t, client, 1, 1), nil)
}

func TestOnlyAuthenticSSRCsCountTowardsLimit(t *testing.T) {
	client, server := newCipherPair(t, secure.ProfileAESGCM)
	for ssrc := range uint32(100) {
		expectDecryption(t, server, writeRTP(make([]byte, 1500), ssrc, 0), secure.ErrAuthentication)
	}
	expectDecryption(t, server, encryptRTP(t, client, 1, 0), nil)
	expectDecryption(t, server, encryptRTP(t, client, 99, 0), nil)
	expectDecryption(t, server, encryptRTP(t, client, 3, 0), secure.ErrTooManySSRCs)
}

func newRoundTrip(t testing.TB, profile uint16) func() {
	client, server := newCipherPair(t, profile)
	buffer, scratch, sequence := make([]byte, 1500), make([]byte, 1500), uint16(0)
	return func() {
		sequence++
		packet, _ := client.EncryptRTP(writeRTP(buffer, 1, sequence))
		if _, err := server.DecryptRTP(scratch, packet); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCipherDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newRoundTrip(t, secure.ProfileAESGCM)); count != 0 {
		t.Errorf("expected 0 allocations per packet, actual %v", count)
	}
}

func BenchmarkEncryptAndDecrypt(b *testing.B) {
	runRoundTrip := newRoundTrip(b, secure.ProfileAESGCM)
	for b.Loop() {
		runRoundTrip()
	}
}
