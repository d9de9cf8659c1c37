package worker

import (
	"encoding/binary"
	"testing"

	"github.com/curvato/steadycall/internal/media/profile"
)

func TestNonceGuardAdmitsOneCiphertextPerNonce(t *testing.T) {
	const epoch = profile.Epoch(5)
	audio, video := epoch.GetAudioSSRC(0), epoch.GetVideoSSRC(1)
	guard := nonceGuard{epoch: epoch}
	for _, step := range []struct {
		name     string
		ssrc     uint32
		sequence uint16
		tag      uint32
		expected bool
	}{
		{"first video", video, 65535, 1, true},
		{"video across the wrap", video, 0, 2, true},
		{"repeated video", video, 0, 3, false},
		{"RTX of the same slot", epoch.GetRTXSSRC(1), 0, 3, true},
		{"another epoch", (epoch + 1).GetVideoSSRC(1), 9, 1, false},
		{"first audio", audio, 10, 1, true},
		{"audio after a gap", audio, 12, 2, true},
		{"late audio in the gap", audio, 11, 3, true},
		{"identical resend", audio, 10, 1, true},
		{"changed resend", audio, 11, 4, false},
		{"audio that evicts the history", audio, 10 + audioHistorySize, 5, true},
		{"resend beyond the history", audio, 10, 6, false},
	} {
		packet := make([]byte, 16)
		binary.BigEndian.PutUint16(packet[2:], step.sequence)
		binary.BigEndian.PutUint32(packet[8:], step.ssrc)
		binary.BigEndian.PutUint32(packet[12:], step.tag)
		if actual := guard.admitRTP(packet); actual != step.expected {
			t.Errorf("%s: expected %t, actual %t", step.name, step.expected, actual)
		}
	}
}
