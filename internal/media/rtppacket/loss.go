package rtppacket

// LossCounts counts packets. PacketCount includes LostCount.
type LossCounts struct{ PacketCount, LostCount int64 }

// Add returns the sum of both.
func (c LossCounts) Add(other LossCounts) LossCounts {
	return LossCounts{c.PacketCount + other.PacketCount, c.LostCount + other.LostCount}
}

// Subtract returns the counts since the earlier totals.
func (c LossCounts) Subtract(earlier LossCounts) LossCounts {
	return LossCounts{c.PacketCount - earlier.PacketCount, c.LostCount - earlier.LostCount}
}

// GetLostShare returns the lost share, or 0 if late packets outnumber the lost ones.
func (c LossCounts) GetLostShare() float64 {
	if c.LostCount <= 0 {
		return 0
	}
	return float64(c.LostCount) / float64(max(c.PacketCount, c.LostCount))
}

// GetLossCounts returns the totals of the SSRC.
func (s *ReceiveStats) GetLossCounts() LossCounts {
	if s.receivedCount == 0 {
		return LossCounts{}
	}
	expectedCount := s.sequences.GetHighest() - s.firstSequence + 1
	return LossCounts{expectedCount, expectedCount - s.receivedCount}
}
