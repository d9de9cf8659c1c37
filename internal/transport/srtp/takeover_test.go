package srtp

import (
	"errors"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/transport/secure"
)

func TestRestoredCipherRefusesWhatThePreviousOwnerReceived(t *testing.T) {
	client, owner := newCipherPair(t, secure.ProfileAESGCM)
	encryptReport := func(ssrc byte) []byte {
		packet, _ := client.EncryptRTCP(slices.Grow([]byte{0x80, 201, 0, 1, 0, 0, 0, ssrc}, secure.MaxOverhead))
		return packet
	}
	expectReport := func(cipher secure.Cipher, packet []byte, expected error) {
		t.Helper()
		_, err := cipher.DecryptRTCP(make([]byte, 1500), packet)
		if !errors.Is(err, expected) {
			t.Fatalf("DecryptRTCP(% x): expected error %v, actual %v", packet, expected, err)
		}
	}
	var packets, reports [][]byte
	for sequence := range uint16(2000) {
		// SSRC 2 sends only reports.
		packets = append(packets, encryptRTP(t, client, 1, sequence))
		reports = append(reports, encryptReport(byte(1+sequence%2)))
		expectDecryption(t, owner, packets[sequence], nil)
		expectReport(owner, reports[sequence], nil)
	}
	standby := newTestCipher(t, secure.ProfileAESGCM, secure.CipherConfig{InboundIndexes: owner.GetInboundIndexes()})
	for _, sequence := range []uint16{2100, 2000, 2099} {
		for index := range packets {
			expectDecryption(t, standby, packets[index], secure.ErrReplay)
			expectReport(standby, reports[index], secure.ErrReplay)
		}
		expectDecryption(t, standby, encryptRTP(t, client, 1, sequence), nil)
		expectReport(standby, encryptReport(2), nil)
	}
}
