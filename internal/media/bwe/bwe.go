// Package bwe estimates the capacity of a link from transport-wide feedback.
package bwe

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Bitrate is in bits per second.
type Bitrate int64

// Units of Bitrate.
const (
	Kbps Bitrate = 1000
	Mbps Bitrate = 1000 * Kbps
)

// GetBytes returns the bytes that the bitrate carries in duration.
func (b Bitrate) GetBytes(duration time.Duration) int {
	return int(float64(b) * duration.Seconds() / 8)
}

// GetDuration returns the time that the bitrate needs for byteCount bytes.
func (b Bitrate) GetDuration(byteCount int) time.Duration {
	return time.Duration(int64(byteCount) * 8 * int64(time.Second) / int64(max(b, 1)))
}

// Scale returns the bitrate multiplied by factor.
func (b Bitrate) Scale(factor float64) Bitrate { return Bitrate(float64(b) * factor) }

// ComputeBitrate returns the bitrate of byteCount bytes over duration.
func ComputeBitrate(byteCount int, duration time.Duration) Bitrate {
	return Bitrate(float64(byteCount) * 8 / max(duration, time.Microsecond).Seconds())
}

// PacketResult is the reported outcome of one sent packet.
type PacketResult struct {
	// Sequence is the unwrapped transport-wide sequence number.
	Sequence int64
	SendTime eventloop.Time
	// ArrivalTime is on the receiver's clock, and is valid if IsReceived.
	ArrivalTime time.Duration
	IsReceived  bool
	// Size counts the whole IP packet, in bytes.
	Size int
	// ProbeID is the Probe that the packet belongs to, or 0.
	ProbeID int
}

// Probe asks the pacer for a packet train.
type Probe struct {
	ID      int
	Bitrate Bitrate
	// The train ends when it has both MinBytes and MinPackets.
	MinBytes   int
	MinPackets int
}
