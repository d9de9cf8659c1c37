package egress

import (
	"testing"

	"github.com/curvato/steadycall/internal/media/frames"
)

func TestChooseCutsAddsPacketOnlyToJoinTheBatch(t *testing.T) {
	for _, test := range []struct {
		frameSizes, expectedCounts []int
	}{
		{[]int{3300, 1600}, []int{4, 2}},
		{[]int{3300, 1800}, []int{3, 2}},
		{[]int{3300, 300}, []int{3, 1}},
		{[]int{1101, 500, 2203}, []int{2, 1, 3}},
	} {
		p := &Receiver{}
		p.downlink.receiver = p
		for _, size := range test.frameSizes {
			f := &frames.Frame{Data: make([]byte, size), IsCutFreely: true}
			f.AppendPackets(0, frames.MaxPayloadSize)
			p.view.tiles = append(p.view.tiles, &tile{view: &p.view})
			p.view.tiles[len(p.view.tiles)-1].enqueueFrame(0, f)
		}
		p.view.updateStreams()
		p.downlink.chooseCuts()
		for index, tile := range p.view.tiles {
			queued, byteCount := tile.queue[0], 0
			packetCount := queued.Frame.GetPacketCount(queued.cut)
			for packetIndex := range packetCount {
				byteCount += len(queued.Frame.GetPayload(queued.cut, packetIndex))
			}
			if packetCount != test.expectedCounts[index] || byteCount != test.frameSizes[index] {
				t.Errorf("%+v, frame %d: actual %d packets with %d bytes", test, index, packetCount, byteCount)
			}
		}
	}
}
