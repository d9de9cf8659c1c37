// Package opus reads the header of an Opus packet.
package opus

import "time"

// GetDuration returns the length of the sound in a packet (RFC 6716, section 3.1), or 0 if it has no frame.
func GetDuration(packet []byte) time.Duration {
	if len(packet) == 0 {
		return 0
	}
	var frameDuration time.Duration
	switch configuration := packet[0] >> 3; {
	case configuration < 12: // SILK
		frameDuration = time.Duration([...]int{10, 20, 40, 60}[configuration%4]) * time.Millisecond
	case configuration < 16: // Hybrid
		frameDuration = 10 * time.Millisecond << (configuration % 2)
	default: // CELT
		frameDuration = 2500 * time.Microsecond << (configuration % 4)
	}
	switch code := packet[0] & 3; {
	case code == 0:
		return frameDuration
	case code < 3:
		return 2 * frameDuration
	case len(packet) < 2:
		return 0
	default:
		return frameDuration * time.Duration(packet[1]&0x3f)
	}
}

// IsDTX reports whether a packet has no coded frame, as at the start of a discontinuous transmission.
func IsDTX(packet []byte) bool { return len(packet) <= 2 }

// IsInactive reports whether the encoder has cleared the first voice activity flag of a packet with one frame
// (RFC 6716, section 4.2.3). A CELT frame has no such flag.
func IsInactive(packet []byte) bool {
	return len(packet) > 1 && packet[0]>>3 < 16 && packet[0]&3 == 0 && packet[1]&0x80 == 0
}
