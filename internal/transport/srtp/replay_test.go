package srtp

import (
	"errors"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/transport/secure"
)

func TestRestoredCipherRefusesReplays(t *testing.T) {
	const replicatedCount, firstSequence = 2000, 64000
	client, owner := newCipherPair(t, secure.ProfileAESGCM)
	var packets [][]byte
	for index := range replicatedCount + 200 {
		packets = append(packets, encryptRTP(t, client, 1, uint16(firstSequence+index)))
	}
	for _, packet := range packets[:replicatedCount] {
		expectDecryption(t, owner, packet, nil)
	}
	encryptReport := func() []byte {
		packet, _ := client.EncryptRTCP(slices.Grow([]byte{0x80, 201, 0, 1, 0, 0, 0, 9}, secure.MaxOverhead))
		return packet
	}
	expectReport := func(cipher secure.Cipher, packet []byte, expected error) {
		t.Helper()
		if _, err := cipher.DecryptRTCP(make([]byte, 1500), packet); !errors.Is(err, expected) {
			t.Fatalf("DecryptRTCP: expected error %v, actual %v", expected, err)
		}
	}
	report := encryptReport()
	expectReport(owner, report, nil)

	standby := newTestCipher(t, secure.ProfileAESGCM, secure.CipherConfig{InboundIndexes: owner.GetInboundIndexes()})
	expectReport(standby, report, secure.ErrReplay)
	expectReport(standby, encryptReport(), nil)
	for _, packet := range packets[:replicatedCount] {
		expectDecryption(t, standby, packet, secure.ErrReplay)
	}
	// The owner may have received the packets between the replica and the standby's first one.
	const firstIndex = replicatedCount + 100
	expectDecryption(t, standby, packets[firstIndex], nil)
	for _, packet := range packets[:firstIndex+1] {
		expectDecryption(t, standby, packet, secure.ErrReplay)
	}
	for _, packet := range slices.Backward(packets[firstIndex+1:]) {
		expectDecryption(t, standby, packet, nil)
	}
}
