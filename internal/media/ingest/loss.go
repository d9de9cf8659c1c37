package ingest

import "github.com/curvato/steadycall/internal/media/rtppacket"

// GetLossCounts returns the totals of the sender's streams, before repair.
func (u *Uplink) GetLossCounts() rtppacket.LossCounts {
	counts := u.Microphone.stats.GetLossCounts()
	for _, layers := range u.streams {
		for _, stream := range layers {
			if stream != nil {
				counts = counts.Add(stream.stats.GetLossCounts())
			}
		}
	}
	return counts
}
