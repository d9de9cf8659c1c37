package opus

import (
	"testing"
	"time"
)

func TestGetDuration(t *testing.T) {
	for packet, expectedMicros := range map[string]int{
		"": 0, "\x00": 10_000, "\x08": 20_000, "\x50": 40_000, "\x58": 60_000, "\x70": 10_000, "\x78": 20_000,
		"\x80": 2_500, "\xfc": 20_000, "\xf9": 40_000, "\xfa": 40_000, "\xfb": 0, "\xfb\x83": 60_000,
	} {
		if expected, actual := time.Duration(expectedMicros)*time.Microsecond, GetDuration([]byte(packet)); actual != expected {
			t.Errorf("packet %x: expected %v, actual %v", packet, expected, actual)
		}
	}
}
